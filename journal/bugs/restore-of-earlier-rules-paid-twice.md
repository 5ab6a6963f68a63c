# Restoring a backup of earlier rules paid twice

**Found by** an independent test of restores.

**How it showed.** After a restore of a backup of rules 4, the custody feed showed a paid withdrawal again. Later transfers, freezes and lost roles were undone and not listed. A late replica's withdrawal was only logged, even after the activation.

**Cause.** A restore ran under its backup's rules, which have no debts, no hold and none of those rights.

**Fix.** A restore activates the newest rules first, unless it has nothing to carry over. `--keep-rules` is the way back to an earlier release, and lists all that is lost. What such a restore did not know of is taken once rules 5 are active.

**Cost.** Every node must run this build after such a restore. Going back needs the new flag, and keeps the limits of the earlier rules.

**Test.** `a_backup_of_rules_4_ends_under_the_newest`, the same for rules 3, and `what_a_restore_before_rules_5_left_to_the_operator_is_not_taken_later_but_what_it_missed_is`.
