# The client took a failed renewal of its lease for done

**Found by** reading the code. A test on processes then showed it.

**How it showed.** A client's lease had ended, and its next renewal was rejected. It waited a quarter of `within`, up to 15 s, before it tried again, and its quotes were unguarded meanwhile.
After a move to another gateway it would also have closed the old connection, which ends the lease and pulls the quotes.

**Cause.** It asked only whether the renewal was still unanswered.

**Fix.** Only an accepted renewal puts the next one off, or lets old connections go. Any other outcome is followed by a new try a block later.

**Test.** `a_renewal_that_fails_is_tried_again_without_waiting_for_the_next`.

**Cost.** Up to ten small requests a second from a client whose renewals fail.
