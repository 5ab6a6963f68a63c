# A sole holder was locked in by its own deposit

**Found by.** An independent test of the programs.

**How it showed.** A vault's only holder pledged its shares, deposited more, and could not pledge those for a day.

**Cause.** Only free shares were compared with the supply, and only at the deposit.

**Fix.** A fund with a lock-up counts each holder's pledged and queued shares, and asks again when shares are to leave. Leaving positions open still takes all the shares free, since that would weaken a pledge.

**Test.** `a_sole_holder_has_no_lock_up_wherever_its_shares_are`.

**Cost.** One more stored value for each holder who pledges or queues, in a vault with a lock-up.
