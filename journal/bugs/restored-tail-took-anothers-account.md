# A restore from a deposed leader's folder gave one customer's account to another

## Found by

An independent test of the operator's tools.

## How it showed

A leader logged the opening of X's account, which reached nobody. Its successor gave that number to Y. After a restore from the old leader's folder, X's key owned the number,
and withdrew Y's deposit once that had been sent again. Markets and keys went the same way.

## Cause

The log's last entries [run again](restore-keeps-numbers-of-replaced-entries.md) before the amends set numbers aside. Nothing asked whether the abandoned history had given those numbers to the same requests.

## Fix

The records tell which request drew from each series of numbers, and in which block. A request among the last entries runs only if it made the next such draw too, or if none is known. An `--abandoned` folder
tells by having another key or market under one of the backup's numbers. A receipt does not say whether it is of a deployment, so any counts as somebody's last draw of an account's number.

- Dropping all last entries once the venue is known to have gone on would lose a killed replica's last acknowledged fills.
- Setting the numbers aside before those entries run would give an acknowledged opening a second account, with its deposit and a key that may have been revoked.

Entries before a seal that settled calls are committed, and stay. Under rules 1 to 3 the fork is at the log's end, and [this stays open](restore-under-rules-3-undoes-more.md).

## Test

`a_deposed_leaders_last_entries_take_no_number_that_the_records_give_to_another`, the same for a folder, and `last_entries_that_the_venue_kept_keep_their_numbers`.

## Cost

If the records end within those last entries and have a receipt among them, an acknowledged opening after their end is left out too.
