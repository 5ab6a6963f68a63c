# The gas of a `release` named the example vault's holders

**Found by.** An independent test of privacy, three times of three.

**How it showed.** A stranger's dry run of `release` used 39,374 gas for an account that never had shares, 2 more for a holder, and 4 more for one that had pledged.

**Cause.** Without a lien it still read and wrote the holder's rows, and a reply costs gas by its length.

**Fix.** Without a lien it touches nothing of the holder's.

**Test.** `no_command_of_the_vault_tells_a_stranger_who_holds_or_has_pledged_shares`, for all eight commands that name a holder.

**Cost.** Vaults that are deployed keep their code.
