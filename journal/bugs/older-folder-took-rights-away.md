# A restore took away rights that an older folder had never had

## Found by

An independent test of the operator's tools.

## How it showed

One voter had been down since before the backup, and gave its folder as `--abandoned`, as the manual says. The new history removed every viewer and paused every program that had come since, and a lender wrote a sound
credit line off. After a restore to an earlier backup, a second one to the right backup also halted the markets that had been listed between the two.

## Cause

Any right that the backup had and the folder lacked counted as taken away, whether or not the folder came from the backup. And the earlier history's records showed the market that only held a number being settled, which passed for the real one.

## Fix

A folder tells of rights only if it has run all that the backup has: in the same history by its log's end, and otherwise by where its history forked. Any other tells only of keys and numbers, which never go back, and `restore` says so.
The records' placeholders are passed over.

For two histories that parted before the backup, the difference of their states mixes what one granted with what the other took away. Only their records can tell those apart, and they are still read.

## Test

`neither_an_older_folder_nor_an_earlier_backups_history_takes_away_what_it_never_had`.

## Cost

A right that such a history took away in its last 15 s, before its records had it, holds again.
