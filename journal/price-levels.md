# What a price costs

## The problem

With the [waterfall](waterfall.md), liquidations keep up, and the search for them became the larger cost. In `panic` it was about
45% of the waterfall's time (perf). A price that failed nobody still took 30 to 37 ms, since [drift](margin-bounds.md) knows no
direction and no market: the shorts came due in a fall, and every holder at the largest move of any market.

Figures are from `cargo bench -p kestrel-exchange -- --failing` (three runs each, side by side) and from the `alone` example (one
run each, side by side, with equal hashes). The machine had two to four times as many busy threads as cores, so they are slow and noisy.

## What gained

The first six landed together (`b39ffb9`). Each is shown on a case that the others hardly touch.

| Change | Case | Before | After |
|---|---|---|---|
| **Levels.** An account with up to 16 stakes shares its spare equity among its positions, and waits for a level in each market | All prices of `panic`'s first 26 s | 1,037 ms | 616 |
| | A 9% move in a market that all of 400,000 accounts hold | 22 to 25 ms | 0.14 |
| **Initial margin counts.** It covers a move of 2.9% beyond the backstop, so bounds acquit any maker with free margin. They had acquitted only one with half its exposure free | All closes of `thin-margin` | 2,877 ms | 561 |
| **Accounts that doubt shields are passed over** until a price changes, or until a mark is trusted again if they hold no other | A block with 100,000 holders behind a wrong halted mark | 76 to 95 ms | 0.04; the first 24 to 41 |
| **Each market keeps its doubt for one lot** | 100 halted markets get prices, and 10,000 makers quote | 40 to 59 ms | 11 to 16 |
| **Bankrupts that wait their turn** are not judged again, and need no new look until their deficit may be gone | Later blocks with 10,000 bankrupts of 1,000 positions | 770 ms | 66 |
| **Large looks share up to 8 cores** | The first block of that, with the row above | 1.3 to 1.9 s | 0.13 to 0.43 |
| **Half the share of work,** and carried work runs after a block's first request, not at its close | Those later blocks | 66 ms | 20 to 39 |
| One look at a failing account; no exact limit for an empty book | A takeover, by callgrind | 9,300 instructions | 8,400 |

A level is in terms of a lot's worth less its backstop, not of the mark. Funding and new terms then move the market along the same
scale, and need no case of their own. My first sketch used the mark, with an allowance for funding that failed for backstops over 50%.

The test against a plain scan missed a planted bug in the bounds at first, as random moves net out in a wide account. It now also moves
markets together, and finds that bug and one in the levels.

## What did not

Both are in `3bdd2b0`, and were taken out again.

| Try | Prices of `panic`, as a share of its orders' time (two runs) | Why not |
|---|---|---|
| Neither | 4.6%, 5.4% | |
| A heap of only the 64 largest positions | 4.3%, 4.6% | I had blamed rebuilding. Most of the cost is the first pass over a market's holders, which stays, and is paid only with an empty fund. Not worth 30 lines |
| Also scouts that load the book ahead of each group of failing accounts | 4.3%, 4.7% | They cost what they saved |

Reasoned only: a packed copy of each wide account's positions would make a look ten times as fast, but not the first one, which
is the one that stalls.

## How far from the floor

| Unit | Floor | Now |
|---|---|---|
| A sound holder, at a price | 25 ns | Nothing, unless its level is passed |
| A position of a wide account, in a look | 25 ns | About 35 ns of one core |
| A takeover | 300 ns | 510 to 800 ns in a wide account; 1,000 to 1,200 for a holder, its search included |

A holder is four cache misses deep, and is met twice, as bankrupts go first. Two ordinary fills are a quarter of its instructions.

At ten times the sizes, single blocks pass 125 ms: 147 ms for 100,000 makers in halted markets (55 without new prices), 273 ms when a
million holders first fall behind a halt, and 55 to 162 when 100,000 of four million fail at once. So does the first block for ten million
positions. All but the first are looks at accounts, which no budget spreads over blocks.
