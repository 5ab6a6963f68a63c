# One restart with `--trust-disk` still on stopped a recovered venue

## Found by

An independent test of the recovery from lost disks.

## How it showed

Three founders ran. One crashed, and came back with the same line. It waited for the other two to be started with the flag, which they had been, and there was no leader without it.

## Cause

Only a leader made the flag void.

## Fix

A running replica says whether it was started with the flag. One that meets such a peer in its own restored history starts as if it had none. Spending the flag for good
lost, since the same line must serve a second try.

## Test

`a_founder_that_is_restarted_with_the_same_line_goes_on_in_its_history`, in `crates/kestrel/tests/promises/backups/trust.rs`.

## Cost

To trust disks again while the flag is on, stop every replica first.
