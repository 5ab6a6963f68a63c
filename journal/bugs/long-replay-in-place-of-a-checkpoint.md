# A replica that was two minutes behind executed all of them

## Found by

The simulator, as seed 11003034 of the change that has it trust disks.

## How it showed

A replica came back after 129 s, and was not level 20 s later.

## Cause

No peer had kept the changes that it lacked. It would have fetched a checkpoint if that was over 120 boundaries ahead, but it executed while its log came in, and
by then the newest was 117 ahead. So it went on executing, at six times the venue's pace.

## Fix

It fetches a checkpoint that is over 60 boundaries ahead.

## Test

`a_checkpoint_replaces_the_own_log_only_once_a_majority_has_the_blocks` now has its peers 100 boundaries ahead, not 200.

## Cost

A replica that is one to two minutes behind peers with no changes on offer fetches the whole state.
