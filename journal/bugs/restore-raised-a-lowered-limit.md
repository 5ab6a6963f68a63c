# A restore raised an account's lowered limit again

**Found by** an independent test of restores, before release.

**How it showed.** A raised limit of 5,000 open orders was cut to 200 after the backup. The restore brought 5,000 back, and did not say so.

**Cause.** It knew only whether an account had raised limits.

**Fix.** They are compared like other settings, and the lower value holds.

**Test.** `a_raised_limit_that_was_lowered_stays_so`.
