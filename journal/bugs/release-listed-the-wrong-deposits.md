# The release listed deposits that had been sent again, and missed some that had not

**Found by** an independent test of restores, before release.

**How it showed.** After a crash, `release` refused over deposits that the operator had already sent again. After a restore that was done twice, nothing named a deposit that only the first had listed.

**Cause.** A replica judged each deposit once, as it started. A folder's last known block was also taken from its archive, which is read after its log.

**Fix.** A replica lists a deposit with a reference until the venue has it again, unless the last restore has read its block. A folder is known as far as its highest committed block.

**Test.** `a_deposit_from_before_two_restores_is_listed_until_it_is_sent_again`.
