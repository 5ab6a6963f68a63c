# Damage to the end of a log passed for a torn write in a backup

## Found by

A trial of the documents' limits.

## How it showed

A follower's executor lagged, it was killed, and the last 850 bytes of its log read as zeros. `backup` and `verify` exited 0, and the restored venue lacked a fill.

## Cause

The offline commands read the log without its witness, so several synced batches looked like one torn write, or like the zeros that are written ahead of need.

## Fix

They now ask the witness. The runbook moves folders before it backs them up, so a witness can also be found by its folder's inode. Searching all
witnesses for the segment's salt was simpler, but would have failed every snapshot of a running replica. With no witness, a batch that has a head and
is not whole makes the folder partial. Zeros alone then still prove nothing, and the manual says so.

## Test

`zeros_over_the_last_synced_batch_are_noticed_also_once_the_folder_is_moved` and `a_damaged_last_batch_is_in_doubt_with_a_witness_or_without`.

## Cost

A folder whose last write a power loss tore needs `--partial`, or one start of its replica.
