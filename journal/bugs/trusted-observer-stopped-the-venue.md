# An observer that was started with `--trust-disk` stopped the venue for good

## Found by

An independent test of the fix for copied folders.

## How it showed

All five voters and an observer were started with the flag. The observer began the history, and no leader was ever elected. No restart helped.

## Cause

The best log decides, and ties go to the highest id. Only that replica logs the fork, and no voter stands for election without it.

## Fix

A replica that is no voter in its own log ignores the flag. It then gives its history up like any observer. Letting it join as a founder would keep its checkpoint, which may lie past the fork.

## Test

`an_observer_with_the_flag_and_the_longest_log_decides_nothing`.

## Cost

None. What only an observer has still takes a backup and a restore.
