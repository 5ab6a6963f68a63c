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

`a_deposed_leaders_folder_undoes_no_halt_that_its_successor_recorded`. Without the fix it failed in one run of three, as the halt must run within about five blocks of the election.

## Cost

None.
