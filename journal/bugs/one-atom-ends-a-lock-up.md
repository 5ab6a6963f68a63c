# A deposit of one atom ended the vault's lock-up

**Found by.** An independent test of the engine and programs.

**How it showed.** A visitor who was 7% up deposited one atom and then 1.00 at the top, and left on a dip, seconds into
a day's lock-up. The other holder lost 7,000.

**Cause.** A lock remembers the cheapest deposit. Rounding made one atom look no dearer at any price, and an equal price
replaced the remembered one.

**Fix.** Only a strictly cheaper deposit replaces it. With the rounding upwards that comparison is exact.

**Test.** `a_deposit_of_one_atom_does_not_end_a_lock_up`.

**Cost.** Vaults that are deployed keep the fault.
