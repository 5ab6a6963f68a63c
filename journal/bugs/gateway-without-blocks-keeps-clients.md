# Clients stayed at a gateway that got no blocks

## Found by

An independent test of the native clients.

## How it showed

A gateway that reached only the leader forwarded orders, which rested, and never answered them. Its clients stayed for
good.

## Cause

No block got a second vouch, but `Pong` said `serving` whenever a leader was heard. The watchdog counts blocks, so it
stood still too.

## Fix

`Pong` no longer says so once the leader is 2 s ahead and no block has been released for 2 s. A stall of the whole venue
moves nobody, since the leader is then not ahead.

## Test

`a_gateway_that_gets_no_blocks_sends_its_clients_on`.

## Cost

While only one replica is level, clients go from gateway to gateway until a second is.
