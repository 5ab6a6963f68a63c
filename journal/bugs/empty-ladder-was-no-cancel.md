# Under overload, a mass quote that only pulls was refused

**Found by** a test of 0.7.0 from outside.

**How it showed.** A FIX maker pulled its bid with a mass quote without prices. That was refused as overloaded, and the bid traded.

**Cause.** The table of operations did not count an empty ladder among the cancels, which have a window of their own. Once it did, the engine rejected the pull instead, since the flood had used up the account's rate limit.

**Fix.** It is a cancel, for every protocol. Under rules 8, the first in each market beyond the rate limit still runs. To exempt all would let an account have 2,000 orders looked at without end.

**Test.** `a_ladder_is_a_cancel_if_it_is_empty` and `beyond_the_rate_limit_one_empty_ladder_still_pulls_a_markets_quotes`.
