# An old unused action logged a thief on

Found by a test of 0.7.0 from outside.

**How it showed.** Whoever had a logon token and a day-old cancel that never arrived could trade without signatures.

**Cause.** Any action that ran as new logged its socket on.

**Fix.** Its nonce must be within 10 s of the venue's time.

**Test.** `test_an_action_that_was_left_lying_logs_nobody_on`.

**Cost.** A client whose nonces are not the time has every action verified.
