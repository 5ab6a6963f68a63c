# A restore refilled a vault and handed it over

**Found by** an independent test of restores.

**How it showed.** Ann emptied her vault, withdrew and handed it to a friend. After the restore she owed the money, and he took it from the vault.

**Cause.** The hand-over was carried over, and the redemption was not.

**Fix.** Founders pause such a program, and list it. Undoing the hand-over would have given a right back.

**Cost.** Its depositors wait for the operator, even if the debt is only for want of a resent deposit. A hand-over or a debt that only a latecomer knows of pauses nothing.

**Test.** `a_program_that_a_debtor_handed_over_before_the_restore_is_paused`.
