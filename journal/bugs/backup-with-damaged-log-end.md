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
is not whole makes the folder partial.

That left zeros after a reboot, which look like unused space. So every write now ends with an 8-byte mark, which the next write covers. A log that has no mark after its
last valid batch has lost something. The mark is erased once a later segment exists, so a missing last file shows too.

- Writing ahead with a filler other than zero would not cover a reused segment's old bytes, or a file that was cut short.
- Doubting every folder without a witness would make each copy and each reboot need `--partial`.
- A new segment version would keep 0.3.0 from going back. A segment says that it has marks by beginning with a record of the state, which earlier releases read and never wrote there. A tag
  in the salt would have been shorter, but weakens it.

## What is left

A log that an earlier release wrote last has no mark. Once a reboot has taken its witness, zeros over batches that the executor had not reached are
byte for byte a shorter log. Refusing every such folder is possible, and was not built: each sound copy of an earlier release would then need `--partial`.
`tests/known/backup_passes_an_old_logs_zeroed_end.py` shows it.

## Test

`zeros_over_the_last_synced_batch_are_noticed_also_once_the_folder_is_moved`, `a_damaged_last_batch_is_in_doubt_with_a_witness_or_without` and
`without_a_witness_no_loss_of_a_logs_end_passes_for_unused_space`.

## Cost

A folder whose last write a power loss tore needs `--partial`, or one start of its replica. Each write is 8 bytes longer.
