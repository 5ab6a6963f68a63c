# Crowds that a bystander must not wait for

**Problem.** Four kinds of work on the matching thread were not counted, or were carried over in an order that let one
account go first with any amount. `cargo bench -p kestrel-exchange -- --crowds` shows each. Times are one block's thread CPU
time on a busy 32-core machine: one run before, and the range of two to four after. Only the kept designs were built.

| Case | Before | After |
|---|---|---|
| A stop behind another account's 100,000, or a million | Block 21, or 201 | Block 1 |
| A buy behind a million cancelled asks, or ten million | Block 47, or 475; at most 44 ms | Block 1; 16 to 23 ms, or 80 to 204 |
| A 9% move or new terms where nobody holds, beside 400,000 accounts of 10 positions | 160 ms | Under 0.1 ms |
| The same where all of them hold | 160 ms | 18 to 30 ms |
| 10,000 failing accounts of 1,000 positions, one of them halted | 700 ms each block, and 1.1 s with prices | 4 to 6 ms, and about 200 after a move that may have saved them |

## Stops

A limit on each account's stops would not do: the harm begins at 5,000, which a real maker may have. Turns by market alone
leave the bystander in the same market waiting. Turns by account need a way past one account's million, so a market's index
now has only each stake's first stop, and a second index has the rest. The price is up to two trees for each stop.

## Cancelled orders in the way

| Option, reasoned | Why not |
|---|---|
| Remove more in each block | Each removal is an event for gateways and records. Ten million would still take seconds |
| Let them trade until they go | A cancel-all would no longer mean anything |
| Pass them anew for each taker, within a budget | Only a block's first taker gets through |
| Remember runs of them within each level | Thousands of dead levels still cost every taker |
| Give large stakes their own queues | Every order and every delta pays, in calm times too |

Kept: the rule ignores doomed orders, and each side remembers how far it has been searched and what has arrived ahead of that.
Each order is passed once, which its placing has paid for, but in one go. Sixteen levels are walked side by side.
Doomed orders still show in the book, so an order cannot rest across them: that would publish a crossed book.

## Moves in one market

Leaving out markets with no holders fails with the first dust position. An alarm for each position needs memory for each, and
splits an account's buffer among them, so that it rings sooner. Kept: each revaluation compares two costs, that of a walk over
the users of the markets that moved furthest and that of the drift which this saves. The first guess was that telling a user costs
two looks at a stake. It measured 47 ns against 40.

## Failing accounts

Charging by size alone would have put a small account behind 10,000 large ones, for 12 s. So large ones have their own round,
and wait that long only for each other. The guess that the round was all of the cost was wrong: counting the failing, each price update
and each close with open levies summed them too. The watch now keeps what it found until drift or a change may have outdated it.

**Not bounded.** Who pays a deficit is decided exactly at the move that made it. So every move still sums the pools that have one,
and those that it may have given one or saved. If all ten million positions are in such pools, a price update takes 0.3 to 0.4 s, and 0.8 to
1.6 s if it levies. Bounding that needs a rule in which trading waits for the answer, or losses are shared late.
