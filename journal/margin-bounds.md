# Exact margin in constant time, and finding failing accounts

**Problem.** Every order needs its account's free margin, a sum over up to 250 markets whose marks all
move every second. With 100,000,000 orders there are up to 10,000,000 stakes. And each close must find
every failing account among 440,000, in an order that a plain scan reproduces.

## Free margin

| Option | Cost | Verdict |
|---|---|---|
| Sum the stakes for each order | 150 stakes × 180,000 orders a second for the largest maker alone | Reasoned only: most of a core. |
| Cache the sum until a mark moves | Every active account's stakes, every second | Reasoned only: up to 10,000,000 cold stakes a second. |
| Push each mark into its holders | The same, and inside one operation | Reasoned only: a pause. |
| Keep a bound, and widen it by *drift* | A multiplication on an account's first touch after a move | Kept. |

Drift is one venue-wide number: the sum, over price updates, of the largest relative move of any
market that did not [tell its own users](taking-turns.md#moves-in-one-market). An account keeps a lower bound on its free margin and an upper bound on its exposure. A check
that the bound passes is right. One that it fails is made again exactly. So the answer never depends
on the cache, and replicas that loaded at different times agree. A test runs every random boundary
on a live exchange and on a freshly loaded one, and compares all events and records. It fails when the
bound is widened by too little, and when alarms are set too late: both were planted.

Its weak case is an oracle that sends one operation for each market: their moves add up instead of
sharing a maximum. Answers stay right, and exact sums become more frequent.

## Failing accounts

Small accounts have since moved to [price levels](price-levels.md). A liquidation price for each position is exact only for accounts with one position. Drift serves all:
an examination says how much drift the account survives, and sets an alarm there. Alarms and changed
accounts set bits, and the close walks the bits from a replicated cursor. The rule itself is "go round
all accounts", which the reference model does literally.

`cargo bench -p kestrel-exchange -- --crash` has 400,000 holders lose a third in 20 s, with 120,220
liquidations. On a busy machine the median close took 27 µs, the 95th percentile 6.6 ms and the
longest 26 ms; with no bids, so that all are deleveraged, 8.3 and 46 ms. Liquidating is bounded for
each close, but examining accounts that turn out healthy is not: that would make results depend on
the alarms. Holders with the same leverage share an alarm, so they come due together.

## Deleveraging order

1. **A tree for each market, updated through a backlog of 32,768 changed stakes** (commit `a67e3f8`).
   The guess was that busy stakes would repeat within the backlog and cost little. At 2,000,000
   operations a second the tree took about 7% of the matching thread, with nobody deleveraged.
2. **A heap built on first need** (kept). Calm fills cost nothing. The price is one pass over a
   market's positions in the close that first deleverages it, and again after as many fills as it
   has positions.

Ranking is by entry price and not by profit times leverage, because the second changes with every
mark and with every other market of the account, so no order would outlive a block.

## What is not bounded by a constant

An account short of margin is summed exactly for each fill that shrinks its position, and a
cancel-all visits each market that the account has used. Both grow with its markets, 4,096 at most.

## Examining suspects in groups

In `crash-day` a price move makes about 100,000 suspects, and examining them took 50 ms a second, mostly in the block that
also follows a seal. Their number cannot be bounded for each block, because who is a suspect is not replicated. Each is
four cache misses deep, so they are now loaded 32 at a time. The longest close of `cargo bench -p kestrel-exchange -- --crash`
fell from 24.7 to 26.3 ms to 17.1 to 19.2, with one disturbed run at 28.5 (six runs each, alternating).
