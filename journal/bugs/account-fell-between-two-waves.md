# An account fell between two waves

**How it showed.** A failing account used 32 markets, so the first wave passed over it. Another's liquidation then filled its exit, which left it 31, so the second wave passed over it too. It was liquidated only at the block's close.

**Cause.** Each wave looked at the account's width at its own time.

**Fix.** Under rules 7 the second wave takes every account that is still due, whatever its width. It already walked the same set, and the first has left it few narrow accounts to judge. That was not timed.
A narrow pool that the fund had no room for now gets a second turn in the same run, out of the same budget of work.

Fixing each account's wave at the start would have needed a list of the wide ones, kept through the first wave.

**Test.** `an_account_that_drops_to_31_markets_during_the_first_wave_is_in_the_second`.
