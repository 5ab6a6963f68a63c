# Liquidating in waves

## The problem

After [trimming](thin-crash.md), the waterfall was still the largest part of `thin-panic`'s worst blocks. In its worst second the fund takes over 205,000 positions, and one thread judged, priced and booked each of them, at about 1.4 µs.
Later the fund runs out, and the same thread deleveraged 18,000 payers a second. For each it looked at 16 heaps.

A takeover makes three events and two boxed fills, which are about eight cache lines. So we put the floor near 100 ns of CPU time, and near 40 for what cannot be shared: the trade's number and the fund's running position.

## The options

| Option | Outcome |
|---|---|
| Keep the order of the trades, and have shards price each pool beforehand | Not built. One fill in a book changes a pool's equity, and so all its later prices. Most makers have several |
| Price in the shards, and book through the matcher's lists | Not built. By reading, that leaves two list entries and a journalled fee for each takeover on one thread, and all the fund's fills in one shard |
| Give pools with many positions straight to the fund | Rejected. An owner loses its whole cushion in a takeover, and often keeps some in the book |
| **All of a wave's pools meet the book, and then the fund takes what is left** | Chosen. No takeover then depends on another pool. It changes only the order of trades, and what a sibling's position counts for under its family's cap meanwhile |

The other changes need no rule.

- A pool without orders cannot be changed by another's liquidation, so its shard judges it beforehand.
- A position goes to the matcher only if an order is within its exact limit. The old test gave each position its pool's whole equity, which lets nearly all of a maker's pass.
- Each market lists its payers by itself, and shards book their fills.
- The fund's position in a market is kept aside during a wave, and stored once.
- Joining the events of trimmed quotes runs beside their removal from the books.

Under rules 4 to 6, takeovers are now booked one by one on the matching thread. That was not timed.

## Figures

These are the critical path in ms, from `alone scenarios/thin-panic.toml --no-calls --threads 6 --path --seconds 17`, in `trial` builds. Each build ran side by side with the old one, on a machine with 33 to 1,000 runnable threads.
That load inflates cache misses, and moves a single block by a fifth or more. **Nothing here ran on a cluster, so the goal of 200 ms is not shown to be met, and probably is not.**

| Build | Block 121, with new prices | Block 122, with the rest of its makers | Block 141, with deleveraging | Mean of seconds 11 to 15 |
|---|---|---|---|---|
| Waves, and shards judge wide pools | 200 to 164 | 79 to 74 | 142 to 156 | 51.7 to 47.3 |
| They judge all pools, and payers go by market | 187 to 160 | 88 to 73 | 143 to 97 | 55.5 to 47.8 |
| Events are joined beside the books, and loaded ahead | 191 to 143 | 102 to 64 | 105 to 82 | 54.8 to 41.9 |
| Trimming loads lists of stakes ahead | 159 to 130 | 81 to 60 | 131 to 101 | 47.6 to 42.2 |

All four have the same hash. By stage, each change gained this:

| Change | Stage | Before | After |
|---|---|---|---|
| Waves, with judging in shards | All liquidating in block 122 | 57 to 77 | 41 to 53, as the sum of its new stages |
| Payers by market | Closing them, in block 141 | 18 | 2, and 1 more for ranking |
| Joining beside the books | Removing 200,000 quotes | 21 to 22 | 15 |
| Loading events ahead | Numbering block 121's takeovers | 16 | 10 to 11 |
| Loading lists of stakes ahead | Finding short pools | 26 to 28 | 22 to 29, so no gain is shown |

With calls and `--replay-seal 1`, order p99 went from 406, 333 and 364 ms to 447, 267 and 360. **That is no clear gain.** The worst blocks there are two that follow 140 ms of settling, early in the crash, and have few takeovers.
We had not tuned to `panic`. Its hash is unchanged, and its two worst blocks went from 60 and 68 ms to 47 and 60 in one run. Another went from 50 to 61.

## Wrong guesses

- **That a takeover's arithmetic was the cost.** Once shards had it, numbering alone still took over 200 ns a takeover. It reads events and boxes that other cores have just written, and takes a new box for the fund.
- **That waves would take four fifths off.** They take about a third. The fills in the books stay serial, and their makers are thin, so many need the exact checks.

## Resting exits in runs

A reduce-only order in the book used to end a [run of turns](matching-abreast.md). The check now passes one that its position covers wholly, if its owner has no other order on that side that holds margin. No scenario has such orders, so only a count guards it.

## Tests

`waves.rs`, among the model's tests, crashes accounts that hold 3 to 36 markets, with each twist of `abreast.rs` and with 1 to 8 threads. The model was changed by the engine's author, and not from the written rule alone.
We planted 12 faults in the waves and in deleveraging. These histories caught eight, and older tests three. Nothing caught the twelfth, which lists more payers while some fills are unbooked: it needs a ranking to be rebuilt just then.
Of five faults for resting exits, four are caught. The fifth counts a self-traded exit as dust by its own size.

## What is left

| Part | ms | Idea |
|---|---|---|
| Serial matching, in every block of the thin seconds | 10 to 30, and 60 after a burst | A maker at its limit cannot pay for a stale bid, so a run has a doubt every few turns. The plan would have to foresee removals |
| Finding short pools | 22 to 29 | It waits for memory, at two lines a stake. A pass through a shard's rows in their stored order might halve it |
| Failing pools' fills in the books | 15 to 35 | The same as matching |
| Removing and numbering events | 15, 10 and 7 | Shards could encode them, as they do in a run. But prices arrive in a request, whose events are numbered afterwards |
| The sum of these in the block with new prices | | Trimming could use up a part of that block's work for failing pools. It delays liquidations by a block, so it needs a run on a cluster first |

### Dead orders that block a book

Cancelled orders beyond 500,000 in a block still show in the book, and can use up the steps of an order that would rest across them. Thousands of dead exits can do that to a fill-or-kill order. We weighed these mends, and built none.

| Option | Why not |
|---|---|
| Each close removes all of them | The block's work and its output then have no bound. Three million orders would be about 300 ms, and 75 MB for the gateways |
| Take them out of the books at once, and tell their owners at the old pace | It is still work for each order, and records and the programs' view would have to know a third state of an order |
| Hold the crossing order over | Held orders would have to be in records, and the book would still show the dead ones |
| Let it rest across them | Fences, depth and clients all rely on books that never cross |
| Cap a side's resting exits at the position, as some venues do | It ends the second case at its source, but breaks clients that rest several exits for one position |
