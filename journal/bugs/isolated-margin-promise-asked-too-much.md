# The promise `IsolatedOrdersHoldMargin` asked too much

**Found by** more seeds of the histories on thin margins. With isolated pools in every history, seed 577 was the first that we saw fail.

**How it showed.** An isolated pool was long 3, and had an offer 2 ticks below the mark, for which it had borrowed 400 atoms. The mark fell by a tick, which cost 300. A bid then came to rest, and left the pool 70 short of its initial margin.

**Who is right.** The engine and the model, which agree. An order borrows only what the orders need, and never for the position's loss, or [requotes would feed that loss](requotes-feed-an-isolated-loss.md).
The promise took the pool for sound beforehand, but the position was short of its own margin, and only the offer's 400 hid that. No reading shows what a pool has borrowed.

**Fix.** A pool may lack as much as moves of its mark and funding can have cost it since it last had no orders. The first fix passed over such a pool altogether, which excused too much. It still catches the fault of rules 5 that it was written for.

**Test.** `isolated_pools_on_thin_margins`, on that seed.
