# Subscriptions to unknown coins held up every resume

Found by a test of 0.7.0 from outside.

**How it showed.** A stranger subscribed to 20,000 coins that do not exist, and a customer's stream took many seconds to resume.

**Cause.** Each unknown coin read the markets by itself, in one line with all checks of cursors.

**Fix.** One read of the markets serves all who were waiting when it began. Checks of cursors take turns by party.

**Test.** `a_crowd_shares_a_read_but_nobody_gets_one_that_began_before_it_came`.
