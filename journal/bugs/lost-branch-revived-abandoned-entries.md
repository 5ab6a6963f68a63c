# A restored log that lost its branch went on from the entries which that had replaced

## Found by

The simulator, once its restores began their history as `kestrel restore` does. Seed 11002426 of that change.

## How it showed

A bit flipped in one replica's log just after a restore. It rejoined, and published other blocks than the rest, with another state hash.

## Cause

A restored history puts its `Branch` after the last block that is known to be committed, and moves the entries after that up by one, in the same term. Damage
cut the log before the batch that did so. The old entries were then back, some counted as committed, and by index and term they matched the leader's.
So the replica kept them, and never got the branch. Two such replicas would have agreed, and as leader it would have sent them on.

## Fix

A log that does not reach its history's first entry is cut back, at each start, to the last block that the history keeps. Nobody stands for election without
that entry, so any leader has all that is cut. A trusted replica's log is covered too, whose old commit index damage could bring back.

A new term for the moved entries would have told them apart, but not undone the commit index.

## Test

`a_log_that_has_lost_its_branch_does_not_go_on_from_what_that_replaced`, and `a_log_that_falls_short_of_its_history_keeps_nothing_past_the_fork`.

## Cost

None.

The first version missed a log whose disk was then trusted: see [that bug](trust-revived-abandoned-entries.md).
