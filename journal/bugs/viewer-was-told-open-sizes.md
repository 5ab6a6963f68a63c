# A viewer was told the open size of an account's orders

**Found by.** An independent test of privacy, twice of two.

**How it showed.** `kestrel account N --json` gave a viewer `bid_lots` and `ask_lots` for each market, although the manual said that it is told of no orders. Anyone got them for a pool that could be liquidated.

**Cause.** Only the count of orders and the dead-man time were cleared.

**Fix.** One function clears those and the sizes, and drops the markets that have neither a position nor isolated collateral. A program that may see an account still reads its open sizes, as its interface
promises, and the manual now says so.

**Test.** `nor_the_open_size_of_orders_and_neither_does_anyone_of_a_failing_pool`.

**Cost.** A viewer no longer sees the leverage that is chosen for a cross market without a position.
