# A restart closed an account that had been given back

**Found by** an independent test of late closings, before release.

**How it showed.** An abandoned closing could not stand, and the operator gave the account back. Much later it was empty and frozen for a check. A replica was restarted, and closed it.

**Cause.** A late closing counted once it stood. One that could not stand stayed on offer, and nothing noted the operator's decision.

**Fix.** Any status but frozen that a request sets in a restored venue decides against the account's abandoned closings. A late replica still lists the closing unless the account is active: at first it dropped that of an account which had only been restricted.

**Test.** `no_later_freeze_brings_back_a_closing_that_the_operator_has_decided_against`.

**Cost.** One row of the state for each such account.
