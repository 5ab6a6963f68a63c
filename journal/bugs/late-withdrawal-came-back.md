# A paid withdrawal came back if no founder knew of it

**Found by** restoring on real processes. It was a listed issue.

**How it showed.** Three voters were restored without records. A fourth joined with records of a paid withdrawal, and only logged it. An old folder that knew of it
was turned away unread. A second restore, from a backup of the restored history, ignored it even in an `--abandoned` folder.

**Cause.** Only a restore's last entry could take money again, and it took earlier restores to have known all that they abandoned.

**Fix.** Every abandoned folder's withdrawals are noted in the replica's store. A running replica offers those that its history lacks, and the leader logs a `Retake`.
[The design](../restoring.md#money-that-comes-to-light-later) says how each counts once.

**Test.** `a_latecomers_records_take_again_just_the_withdrawals_that_the_history_lacks`, `what_a_latecomers_folder_has_paid_is_taken_again_and_so_after_a_second_restore`
and `a_withdrawal_that_comes_to_light_later_is_taken_once_and_frees_what_orders_hold`.
