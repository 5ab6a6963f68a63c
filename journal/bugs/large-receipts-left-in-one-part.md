# Large receipts were planned in vain, and left in one part

**Found by** the script of [an earlier bug](large-receipts-held-up-orders.md), before this one was released.

**How it showed.** One account queued 1,500 calls, each with a receipt of 128 KiB. Another's orders waited up to 2.7 s on a busy host, where 0.4.0 mostly took 0.2 s.

**Causes.** There were two.

- The encoder cut a block into parts before it encoded them, and took every receipt for 128 bytes. So a block's 16 MiB left as one part, which grew by doubling, and no gateway could begin until it was whole.
- Planners ran every queued call in every block, though a block ends at 16 MiB of receipts. They did in 0.4.0 too, but the agenda now copied all 196 MB into one growing buffer.

**Fix.** Parts are cut by the receipts' real sizes. Planning and listing both stop at the block's bound. No rule, hash or format changes.
Three builds took turns on 32 cores with a load average near 200. The two fixes were not timed apart.

| Build | The bystander's longest wait in three runs | A replica's peak memory |
|---|---|---|
| Before, dev profile | 517, 631 and 280 ms | 1,066 to 1,346 MiB |
| After, dev profile | 105, 102 and 208 ms | 626 to 912 MiB |
| 0.4.0, release profile | 105, 102 and 137 ms | 605 to 876 MiB |

**Tests.** `large_receipts_leave_in_small_parts` found one part of 6 MB. `planning_ends_where_receipts_will_end_the_block` found 1,200 calls planned for a block of 280.

**Cost.** If calls that were planned with 16 MiB of receipts revert while settling, the calls after them would have no plan in that block. So one customer's guesses fill
[only a share of the bound](unpaid-planning-held-up-the-queue.md#a-share-of-the-plan): `receipts_that_are_large_only_in_their_plans_cost_nobody_a_boundary`.

**Large storage values** held nobody up: beside 1,500 calls that each wrote 128 KB, orders took at most 116 ms, and 119 ms in 0.4.0. A replica's peak memory was 720 to 1,095 MiB against 375 to 429.
The agenda copies every planned value, within the plan's bounds on gas and bytes. That stays, since the block can take all those calls.
