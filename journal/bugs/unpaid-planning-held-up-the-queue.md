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

**Test.** `calls_that_are_heavy_only_in_their_plans_use_up_the_planners_just_once`.

**Cost.** An honest sender's heavy calls past its share can slip.

## A share of the plan

That fix learnt only from a block that it had already lost, so the first batch in ten minutes still cost a boundary. The plan's bounds on gas and receipts took a guess for a fact.

A customer's heavy guesses now count for at most a sixteenth of each bound. Once the plan looks full, that customer's further calls are passed over, and everybody else's are planned, up to twice the bound.
Calls that are passed over settle without a plan. If the guesses were wrong they are light, and if they were right the block is full anyway.

Restraining each customer past its share from the start lost, by reasoning: an honest chain of heavy calls that read each other's writes would slip in every block.

**Test.** `wasteful_batches_of_a_few_customers_cost_nobody_a_boundary` passes with twelve customers, where one was enough before.

**Cost.** While one customer really does fill each block, the calls behind it are planned in vain, as far as the horizon. The planners must also have the cores to get past the batch within the second.

**Open.** About fifteen customers together still cost a boundary, and so do every fifteen more: `known_wasteful_batches_of_many_customers_cost_a_boundary`. No bound on planning can end that, since a wrong guess costs its sender nothing.
