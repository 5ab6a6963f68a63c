# A deposed leader's folder undid a recorded halt

## Found by

An independent test of the fixes to restores and to `--trust-disk`.

## How it showed

A market was halted, or a viewer removed, during a failover. The restore's only `--abandoned` folder was the old leader's. Four restores printed "stays so", and the market was open, or the viewer back.

## Cause

The folder's rights were dated at the last block in its log. A deposed leader has closed blocks that reached nobody, whose numbers its successor used again. So its older word outranked the records.

## Fix

A folder's rights are dated at the last block that it knows to be committed.

## Test

`a_deposed_leaders_folder_undoes_no_halt_that_its_successor_recorded`. At first it failed in only one run of three without the fix, as the halt had to run within about five blocks of the election. It now writes the old leader's last blocks itself.

## Cost

None.
