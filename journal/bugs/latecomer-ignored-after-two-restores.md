# After two restores, a latecomer's records revoked no key

Fixed for keys and numbers. Halts, pauses, limits and viewers are still ignored: `a_halt_from_below_the_mark_is_still_ignored`, in `crates/machine/tests/machine/amends.rs`, shows that.

## Found by

An independent test of the operator's tools.

## How it showed

Three voters without records were restored twice. The other two then came with records of a revocation, and the key still withdrew.

## Cause

What a history has made amends for is one mark, a history and a block. The second restore had read a row of the first, so all of the original history passed for known. And if the second
backup was of the restored history, the latecomer read only what the last restore had abandoned.

## Fix

A revocation by public key and a number that is set aside can be applied at any time, and any number of times. So they count whatever the mark says, and a replica offers its addendum
until its own state has each. It reads them from what every restore of its lineage abandoned.

The other rights can be given back, so applying them twice would undo a later decision, such as a market's reopening. That needs a mark for each history and gap, which has not been tried.

## Test

`a_latecomers_records_count_after_two_restores_of_one_backup` and its neighbour, in `crates/kestrel/tests/promises/backups/rights.rs`; `keys_and_numbers_are_news_from_below_the_mark_too_and_only_once`.

## Cost

After each restore, a replica reads the abandoned files of the earlier ones again, once.
