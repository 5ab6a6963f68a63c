# A replica with a fast clock accepted expired certificates

## Found by

A trial of the documents' limits.

## How it showed

Two replicas whose clocks were three years fast linked to a gateway whose certificate had expired a year before, and it
read an account.

## Cause

So that a wrong clock cuts nobody off, a node whose own certificate looked expired judged no expiry at all.

## Fix

Such a replica now judges by the day that its committed log has reached, which a minority of clocks cannot move. Only if
its own certificate is expired by that too does it leave expiry out, which keeps a cluster whose certificates all
expired together. Refusing whatever expires long before the node's own was rejected: after a renewal of only some nodes,
it cuts off good ones.

## Test

`a_node_whose_clock_is_years_ahead_judges_expiry_by_the_venues_time`.

## Cost

None.
