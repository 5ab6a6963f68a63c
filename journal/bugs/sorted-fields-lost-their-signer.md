# An action with sorted fields was told that its wallet does not exist

## Found by

An independent test of the connectors.

## How it showed

Hyperliquid's Rust SDK signs its types' fields in their order, and posts them sorted by name.

## Cause

The hash was of the fields as they were sent.

## Fix

If that names no known wallet, the fields are tried in Hyperliquid's order. The hash that matched marks the action, so either spelling is a
resend of the other.

## Test

`test_an_action_may_be_sent_with_its_fields_sorted`.

## Cost

Two more recoveries for such an action.
