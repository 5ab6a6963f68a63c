# A block that nobody had compared counted as confirmed after 5 s

## Found by

A trial of the documents' limits.

## How it showed

One replica computed a wrong update, and was killed before the boundary at which it would have been outvoted. It came back after its peers had aged that block
out. In one trial its records then had one side of a trade. In another the peers fetched the block, and a gateway showed an acknowledged fill as rejected.

## Cause

A checkpoint may not pass an unconfirmed block. So that it would not wait for ever, a block that no peer offered for 5 s stood as it was. The timer also served
a lone survivor, whose second witness executes a borrowed log and keeps no blocks.

## Fix

No time confirms a block. A replica adopts a peer's changes only over blocks that are confirmed, so its own log stays able to give the rest. A block that no peer has stands
once that log has given it twice alike, for which the replica goes back to its checkpoint. One that the log cannot give is dropped: a majority had checkpointed it before that
log was cut.

Dropping every such block would lose a lone survivor's fills. Comparing two replicas' unconfirmed copies needs a new message, and does not help a lone survivor either.

## Test

`skipped_blocks_past_the_checkpoint_are_offered_once_checked_and_never_for_waiting` and `blocks_that_no_peer_has_stand_once_the_log_has_given_them_twice`.

## Cost

A lone survivor that has not restarted loads its checkpoint and executes its log once more, and serves nothing meanwhile.
