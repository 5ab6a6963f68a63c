# Gateways that stay up did not serve a restored venue whose voters had all been replaced

## Found by

An independent test of the operator's tools.

## How it showed

The old ids were listed again while their successors still ran, and then restored. The gateways refused each of them as removed.

## Cause

A gateway kept each replica's last report of the members for good. Those of the stopped replicas shut out the restored ones, so it never heard of the new history.

## Fix

While no member answers, a gateway dials removed replicas too. It reads only the history that such a link starts with, and starts afresh if that replaces its own.
Forgetting the reports instead would let two removed replicas vouch for each other during an outage.

## Test

`gateways_that_stay_up_serve_a_restored_voter_that_had_been_removed`, in `crates/kestrel/tests/promises/backups/replicas.rs`.
