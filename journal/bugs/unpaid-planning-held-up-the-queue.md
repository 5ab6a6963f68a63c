# Calls that were heavy only in their plans held up the queue

**Found by.** An independent test of the core.

**How it showed.** A call touched its sender's account, and 17 more read that account and looped. Planned, they used the whole block's 4,000,000,000 gas. Settled, each reverted at its read
for 11,000. The next honest call was unplanned and ended the block, so eight such batches cost a bystander eight boundaries, for a fee of 0.36.

**Cause.** A planner guessed at any read that came early in a call, and staked any amount of computing after it.

**Fix.** Planning counts the gas that each sender's wrong plans wasted. A wasteful sender's heavy calls then park at their first guess. After much waste so do anybody's, past a share of the block,
so that fresh accounts cannot take turns. No result changes.

Options that lost, by reasoning:
- Never staking much on a guess. Every honest call that reads and then computes would end a block.
- Holding the waste against the program lets anybody slow down an honest one's users.
- Charging for the plan needs the leader to log it for each call, and charges honest senders for others' writes.

**Test.** `calls_that_are_heavy_only_in_their_plans_use_up_the_planners_just_once`. `known_first_wasteful_batch_costs_a_boundary` shows what is left.

**Cost.** The first batch in ten minutes still costs a boundary, and so do every eight further accounts. Meanwhile an honest sender's heavy calls past its share can slip.
