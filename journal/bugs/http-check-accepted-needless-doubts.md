# The HTTP check accepted doubts that the venue could have settled

**Found by** a review of tests that had been loosened.

**How it showed.** The rule `doubts` took any final 504 for right if the answer was 20 s old, or if 128 later nonces had run. It never asked what the archive had.

**Cause.** It was written when the venue itself could do no better, and clients did not record how far the archive went.

**Fix.** After each such 504 a client asks from when the archive is whole. The answer's block must be older than that. For an action that never ran, that of a nonce at most twice as far back must be.

**Test.** `test_the_rule_can_fail`, with two more spoilt records that the old rule passes.

**Cost.** None to the product.
