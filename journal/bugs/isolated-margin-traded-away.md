# An isolated position handed its margin to a friend

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** A long at 20 times rested a far bid, and sold a quarter to a friend 28% under the mark. With the bid cancelled it stood at 50 times,
and a fall of 3% cost the fund.

**Cause.** Any resting fill of an isolated stake needed to leave only its maintenance margin, and the money that the bid had borrowed counted for that.
The loan then went back, as a shrinking fill kept none of it.

**Fix.** A fill that only shrinks gets the cushion, as in cross margin. And it keeps for good whatever it loses beyond the closed lots' part of the stake's own
money. Keeping all of its loss lost, since an ordinary stop would then take from the cross pool. A resting order that opens still needs only maintenance margin.

**Test.** `an_exit_far_through_the_mark_gives_away_no_margin_that_the_rest_needs`, `what_an_exit_loses_beyond_its_own_cushion_does_not_go_back_to_the_cross_pool`.

**Cost.** An isolated exit more than 5% through the mark needs free margin.
