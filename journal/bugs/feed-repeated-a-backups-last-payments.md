# The custody feed repeated the payments of a backup's last entries

**Found by** reading the manual's caveats.

**How it showed.** A withdrawal was among the last entries of a backup. After the restore the feed showed it again under a new cursor, and one without a reference could not be matched with its first line. `restore` also told the operator to send a deposit of those entries again, although it stood.

**Cause.** A folder cannot tell whether its last entries were committed, so they run in the new timeline, like any others.

**Fix.** Under rules 6 they tell the feed of deposits alone, and the books count the rest as they count what a restore takes again. `restore` lists each, since custody may never have seen it: paying from a list can be done late, and paying twice cannot be undone. It no longer lists their deposits. Moving the branch to the last entry that any folder knows as committed would help only where there is such a folder. A backup of earlier rules runs its last entries under those, so there the list warns of the second line instead.

**Cost.** Such a withdrawal that custody had yet to read must be paid from the list.

**Test.** `the_feed_shows_only_the_deposits_of_the_backups_last_entries_again` and `a_withdrawal_among_the_backups_last_entries_is_not_taken_twice`.

## What is left

Under rules 5 every confirmation and withdrawal emits its line, and those rules' hashes cover that. These ways round it were weighed by argument, and none was built:

| Option | Why not |
|---|---|
| With `--keep-rules`, book a confirmation as a paid withdrawal | Rules 5 turn that into the same confirmation |
| Leave its request pending | Custody would find it there, and pay it |
| Hide the line in the feed's readers | After going back, those are the earlier release's. Parquet's readers are never ours |
| Activate rules 6 before the last entries, or strip their withdrawals | Those entries may have been acknowledged, and the orders among them could then end otherwise |

So `restore` lists each repeated payment of the last entries. `known_a_restore_that_keeps_rules_5_shows_a_confirmation_again` and `known_a_backup_of_rules_5_shows_its_last_withdrawal_again` show what is left.
