# After nonces from the future, a signer could not cancel

**Found by** a trial of the documents' limits.

**How it showed.** A bot whose clock was 3 h fast sent 1,100 actions. With its clock put right, its cancel got `Invalid nonce: too low`.

**Cause.** With 1,024 sessions, a key forgot its lowest even if that lay in the future, and its floor rose to it.

**Fix.** Under rules 4 a nonce that is over 10 s ahead is never forgotten, and an address has room for 1,024. A further one does not run, and gets 429 with the cause. So the floor never
passes the present by more than 10 s.

Bounded memory cannot both serve a fast clock for ever and tell its nonces from later, right ones. Shutting out only the forgotten stretch of the future lost: the signer
would be locked out hours later, with a right clock and nothing to mend. Now the refusal comes while the clock is wrong, and ends when it is set.

**Test.** `a_signer_whose_clock_was_an_hour_fast_is_served_once_it_is_right`. The test that a fast signer is never refused now holds for a clock up to 10 s fast.

**Cost.** A signer whose clock is further ahead is refused while 1,024 of its nonces are. An address can hold twice as many sessions.
