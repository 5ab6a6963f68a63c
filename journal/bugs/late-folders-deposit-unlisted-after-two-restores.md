# After two restores, a late folder's deposit was not listed

**Found by** an independent test of restores, before release.

**How it showed.** A backup was restored twice, and a replica was then given a folder of the first timeline. Nothing named its deposit, and the release asked nothing.

**Cause.** The state notes only the last block that a restore read. That was of the second timeline, whose end was known, so all of the first passed for listed.

**Fix.** A replica that was no founder, or is given a folder, lists what it knows of every timeline but the one that the restore last read.

**Test.** `a_latecomer_lists_a_transfer_to_a_lost_account_even_after_two_restores`.
