# Look-ups of signers took all of a gateway's places for queries

## Found by

An independent test of the fixes to sockets.

## How it showed

Half of a bot's first burst on a new gateway got 503, while later actions ran. A socket that posted with an unknown wallet made other users' reads fail.

## Cause

Each action of a wallet that was not cached put two to four queries, with no bound but that on actions.

## Fix

Look-ups of signers and listings take turns, 64 at a time, and look at the cache again first. Bounding the whole check of an action would
make known wallets wait behind unknown ones.

## Test

`test_look_ups_of_signers_wait_their_turn`.

## Cost

A wallet's first action may wait behind a flood of unknown ones, for 10 s at most.
