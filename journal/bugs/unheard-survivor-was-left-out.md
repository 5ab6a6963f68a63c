# Trusting disks left out a survivor that started over 6 s late

## Found by

Reading the costs of [an earlier fix](last-survivor-was-left-out-while-it-restarted.md).

## How it showed

A trade was acknowledged by replicas 1, 2 and 3, and 1 and 2 lost their disks. All five were started with `--trust-disk`, and 3 came 10 s after the rest. The new history lacked the trade, though only two disks were lost.

## Cause

Two logs of five were enough to leave out a voter that had not been heard for 6 s. A damaged log counted as one of them.

## Fix

No timer can show that a disk is gone. Only a majority of sound logs is sure to have all that was committed, so only that leaves a voter out unasked. Otherwise the operator names it, with `--without`.

The first version still counted a copy, and a log that its witness showed to be old, unless it had once been started without the flag. A further test lost the trade that way.

## Test

`old_copies_make_no_majority_that_leaves_a_survivor_out`, `two_survivors_wait_for_a_third_that_alone_has_an_acknowledged_trade` and `only_a_majority_of_sound_logs_leaves_out_a_voter_that_was_never_heard`.

## Cost

Two survivors and one empty replica are still enough, but now need `--without` and the other two ids. Their status says so.
