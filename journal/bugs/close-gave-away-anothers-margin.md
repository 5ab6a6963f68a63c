# Closing one position to a friend gave away another's margin

**Found by.** An independent test of the newest fixes to the engine.

**How it showed.** An account with its full initial margin sold one position 3.3% under the mark. That left 13 times leverage in a market that allows 3, and a gap cost the fund 7,600.

**Cause.** Cushions [had come to go by the backstop](mixed-terms-cost-the-fund.md), and an owner's own fills use the cushion too.

**Fix.** Those must be within the shares by both the backstop and the maintenance margin.

**Test.** `closing_one_position_gives_away_none_of_anothers_maintenance_margin`.

**Cost.** None.
