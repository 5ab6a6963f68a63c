# A restore freed a new sub-account of its family's kill switch

**Found by** a test of 0.7.0 from outside.

**How it showed.** A firm opened a sub-account after the backup, and then turned its family's kill switch on. After
the restore the account that stood in for the sub-account could trade.

**Cause.** Such an account got its master's status and ceilings from a list that was older than firms' limits.

**Fix.** Each setting says whether it binds sub-accounts, and founders and late replicas pass on all that do. Such an
account also stays closed if its master does.

**Test.** `an_account_that_stands_in_for_a_sub_account_has_its_familys_limits`.
