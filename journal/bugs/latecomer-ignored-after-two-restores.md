# After two restores, a latecomer's records revoked no key

## Found by

An independent test of the operator's tools.

## How it showed

Three voters without records were restored twice. The other two then came with records of a revocation, and the key still withdrew. A removed viewer stayed too, and so did an open market.

## Cause

What a history has made amends for is one mark, a history and a block. The second restore had read a row of the first, so all of the original history passed for known. And if the second
backup was of the restored history, the latecomer read only what the last restore had abandoned.

## Fix

A revocation by public key and a number that is set aside can be applied at any time, and any number of times. So they count whatever the mark says, and a replica offers its addendum
until its own state has each. It reads them from what every restore of its lineage abandoned.

The other rights can be given back, so applying them twice would undo a later decision, such as a market's reopening. The state therefore has two small tables: what each restore knew and had, and
each right's last abandoned change. A change counts if it is later than that, and if the restore that abandoned its history had its account or market and had not read past it.

The last restore's counts would not do: an earlier history may have given a market's number to another. A restore under rules 1 to 3 leaves no row, so what it abandoned never counts,
and an old halt cannot return after the upgrade. One mark for each history lost, since amends name only the last history that they read.

## Test

`a_latecomers_records_count_after_two_restores_of_one_backup` and its neighbour, in `crates/kestrel/tests/promises/backups/rights.rs`; `keys_and_numbers_are_news_from_below_the_mark_too_and_only_once`,
`a_halt_from_below_the_mark_counts_once_and_none_undoes_the_reopening` and `a_halt_that_the_first_of_two_restores_knew_of_or_could_not_place_is_no_news`.

## Cost

After each restore, a replica reads the abandoned files of the earlier ones again, once. The state keeps a row for each restore and each right that changed in abandoned blocks.
If only an abandoned folder showed that a right was given back, and that restore is abandoned in turn, a latecomer can take the right away once more.
