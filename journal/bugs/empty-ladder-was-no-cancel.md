# Under overload, a mass quote that only pulls was refused

**Found by** a test of 0.7.0 from outside.

**How it showed.** A FIX maker pulled its bid with a mass quote without prices. That was refused as overloaded, and the bid traded.

**Cause.** The table of operations did not count an empty ladder among the cancels, which have a window of their own.

**Fix.** It does now, for every protocol.

**Test.** `a_ladder_is_a_cancel_if_it_is_empty`.
