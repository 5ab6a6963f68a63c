# A read of an unknown account defeated planning

**Found by.** An independent test of the core.

**How it showed.** A program read an account that does not exist, and then computed for 150,000,000 gas. Each such call missed two windows, and then ran on the matching thread.
Orders waited 0.8 s for it, and all other calls three boundaries.

**Cause.** A planner parked at any account that was not open, which is sound only if the read makes gas late. For a missing account it did not. And viewers count at once, so a sender could
also open an account after it was planned as closed, or close one after heavy computing, which then had to be done again.

**Fix.** A planner goes by the boundary, and plans past a missing account under any rules. Under rules 4 no later change leaves settling much to compute:

| At the boundary | At settling | The read |
|---|---|---|
| Missing | Anything | Gives none |
| Closed | Open | Is answered, and makes gas late |
| Open | Closed | Is refused, as before. After 10,000,000 gas that is not late, the call reverts there, with the gas that the plan noted |

Options that lost, by reasoning:
- Keeping one plan for each outcome. A suspended run cannot be copied, and a call can read any number of accounts.
- Letting a removal count only from the next boundary breaks the promise that it counts at once.
- Making every such read late breaks programs that read their viewers' accounts and then compute.

**Test.** `a_read_of_an_account_that_does_not_exist_is_planned_past`, `no_account_that_opens_or_closes_after_the_boundary_leaves_settling_much_to_compute`. `known_new_viewer_defeats_planning_under_rules_3` shows what is left.

**Cost.** A viewer that closes within that second reverts a heavy call that would have handled the refusal. Rules 3 are frozen, so changes after the boundary can still defeat planning there.
