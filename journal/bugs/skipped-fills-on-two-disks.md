# Fills were lost with two disks, although three other logs had them

## Found by

A trial of the documents' limits.

## How it showed

Three executors stalled for over two minutes while their logs went on. They then took a checkpoint from the other two, which lost their disks before the older blocks were
fetched. The position was right, but the fill was gone from its stream.

## Cause

A replica that was over 120 boundaries behind took a checkpoint without asking who had the blocks before it. And it kept its log for missing blocks for only 30 s.

## Fix

While its own log joins on, a replica takes a checkpoint only if a majority of the voters has those blocks without it. Otherwise it executes, unless it would itself make that majority.
Then it first fetches the blocks, and the records of those that have aged out. It gives that up if nothing comes for 5 s, and gives up a transfer whose sources are gone.
Meanwhile retention drops nothing beyond the first block that is still to come, which would move the archive's start past it. The log is kept for as long as
blocks are owed. Keeping the old checkpoint beside the new one, to make the blocks later, would serve sooner, but needs a second machine in memory.

## Test

`a_checkpoint_replaces_the_own_log_only_once_a_majority_has_the_blocks` and `missing_blocks_keep_the_log_that_can_give_them_however_long_none_comes`.

## Cost

With two voters down, one that lags by minutes must fetch their archive before it takes a checkpoint. Our first fix had it execute, which a busy venue may outrun. A replica whose missing blocks only an absent voter may have keeps its log until that one returns or is removed.
