# Sixteen calls held up all others for seven seconds

**Found by.** The journal's own note on the seal, which an independent test confirmed.

**How it showed.** In each of eight pairs, the first call had a third program write a key. The second went to another program, and computed much only if that key was there. Each slow block settled one pair, and a bystander's call slipped by 5 to 11 boundaries.

**Cause.** Calls to different programs are planned in no fixed order, and a plan's reads of other programs were never checked. So every second call was planned as light, again in each block.

**Fix.** Planners note whose storage each program's calls use. For three blocks after an overrun, programs that are linked in this way share one chain, whose reads are checked in order. That includes the reads of the second run, past where a call parks. No result changes.

One chain for all calls would have let one sender's dependent calls make everybody's run one at a time.

[Wasted planning](unpaid-planning-held-up-the-queue.md) is now held against the customer, so that sub-accounts cannot take turns at it.

**Test.** `calls_that_are_heavy_after_another_programs_write_end_only_one_block`, `sub_accounts_are_restrained_for_their_familys_waste`.

**Cost.** A look-up on a planner for each call that uses another program's storage. A pair that no plan has seen yet still ends its block.

**Open.** `known_call_that_is_heavy_after_another_programs_write_costs_a_boundary` shows that. A plan learns of the link only by running both calls, and planning all programs in one chain was not built, for the reason above.

Planning a call again when the agenda shows that an earlier call writes what it read would mend that test, but not its kind. The write may come from a call that is parked, or depend on an action's result.
Calls keep their order, so a call that proves heavy while settling must hold up matching, slip with all behind it, or revert. Reverting would break deployed programs. We did not build it.
