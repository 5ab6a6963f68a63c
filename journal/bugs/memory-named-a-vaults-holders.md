# The example vault's use of memory named its holders

**Found by.** Reading.

**How it showed.** A `transfer` of one share added 117 bytes to the deployer's memory only if the receiver had never held shares. Likewise, the first deposit
after a gift to an empty vault told whether the manager ever had, by those bytes and by 2 gas.

**Cause.** A stranger could make the vault create another account's balance.

**Fix.** A transfer always adds one row: the balance, or else padding of the same size. It takes no branch on that, and balances the gas of its read with a second read.
It waits for settling first, so that the cause which `program slow` reports cannot tell who has just moved shares. The manager's balance exists from deployment.

A second call in which the receiver accepts the shares was weighed. An enforcer would not have them at once, and accepting would show the same row.

**Test.** `no_command_of_the_vault_tells_a_stranger_who_holds_or_has_pledged_shares` now also compares memory and the cause of slowness, for past holders too.
`a_transfer_does_not_tell_who_moved_shares_in_its_block`, `a_gift_to_an_empty_vault_does_not_tell_whether_its_manager_held_shares`.

**Cost.** Each transfer keeps 117 bytes for good, and is interpreted while settling, as `Enforce` and any transfer to a closed account already were. The deployer still sees how many accounts have held shares. Vaults that are deployed keep their code.
