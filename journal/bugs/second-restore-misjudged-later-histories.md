# A second restore misjudged what later histories tell

**Found by** an independent test of the refusals for [contested numbers](contested-tail-loses-what-was-acknowledged.md) and [viewers](restore-under-rules-3-undoes-more.md). Each showed twice of two.

**How they showed, and their causes.**

1. An acknowledged opening is among a backup's last entries, and the records lack its block. The first restore keeps it. A second, with the first one's folder as `--abandoned`,
   is refused, and the cut that it names drops the account. A folder of another history could not show that it had the entry, and only the draws of the backup's own history were read.
2. The leader alone logs X's opening. The others begin a new history, and give that number to Y. A restore of the old leader passes, and X withdraws Y's deposit. The cause is the same.
3. Under rules 3 a viewer is removed in a restored history. A second restore refuses the newest folder, and passes the first history's, which brings the viewer back.
   The guard compared block numbers of different histories.

**Fix.** Draws are kept for each history. A later history whose next draw is the entry's own shows that it was kept. If none shows that, another taker in any of them contests it.
The backup's own history and its folders count as before. The guard for viewers compares the history first, and the block second. Every refusal says that the cut may drop
acknowledged entries, since gaps in the records leave no refusal a proof.

- The guard goes by where the files end, not by their last row: under rules 3 a removal leaves no row.
- A history that began before the backup's last sure block is left out. A draw does not say which number it got, and such a history's are of others.
  Counting it would refuse a sound backup after a trial with `--boundary`. So a taker in such a history is still overlooked: `known_taker_in_a_history_that_began_earlier_is_overlooked`.
  That is no rare form of case 2: followers are often sure of one block less than their leader, and an independent test of this fix met it in three runs of three.
- The entry of case 1 is still refused if no records of the first restored history have its block: `known_second_restore_without_records_refuses_a_kept_entry`.

**Test.** In `crates/kestrel/tests/promises/backups`: `a_second_restore_keeps_a_last_entry_that_the_first_one_kept`,
`last_entries_take_no_number_that_a_later_historys_records_give_to_another` and `under_rules_3_only_a_folder_of_the_latest_history_vouches_for_viewers`.

**Cost.** Under rules 1 to 3, a backup with viewers needs `--partial` if the latest history does not come from it.
