# Gateways that stay up do not serve a restored venue whose voters had all been replaced

Open: `tests/known/gateway_shuns_restored_voters.py` shows it.

## Found by

An independent test of the operator's tools.

## How it showed

The old ids were listed again while their successors still ran, and then restored. The gateways refused each of them as removed.

## Cause

A gateway keeps each replica's last report of the members for good. Those of the stopped replicas shut out the restored ones, so it never hears of the new history.

## Fix

None has been tried. Restarting the gateways mends it.
