# Stops that go on, and orders that cannot fill

Five wrong results under rules 3 had one cause: a bound on work, or a doubt, decided somebody's money. Each was
reproduced in `exchange/tests/rules/{stops,isolated,dooms}.rs`, whose stories run under rules 3 and 4. Only the chosen options were built.

## A stop that is cut short

Behind 2,500 bids of one lot, a stop sold 1,000 of 10,000 lots and was removed. In a block that others had made busy it sold 16,
and a jump in another market ended it with none sold.

| Option | Verdict |
|---|---|
| More steps | Moves the limit, and does nothing for doubt |
| Ignore doubt when closing | A pool that a waiting jump would bankrupt could give away 5% of what it closes |
| Leave the rest at its level | It stops going on once the mark ticks back. And stops that doubt holds up stay first in firing order, where 5,000 starve all others |
| Fire it anew at each close | Ten `Triggered` events a second for as long as another market is halted |
| **Wait at level 0, with a cursor and a budget of their own** | Chosen. It keeps its id and is silent until something happens. No stored order changes its form |

A fill-or-kill stop cannot go on in parts, so it gets 5,000 steps and is then killed. Waiting would let a few that can
never fill use the budget at every close.

## A gap in prices

Rules 3 removed what could not trade on a stale mark, so one lot emptied the bids. A closing order now passes over it. At
a step each, 1,200 such bids kept a long and a short from closing again, so passing is paid for as dust is.

Passing leaves the book as it was, and so does a fill-or-kill order that fails. Either can be repeated without end, so each
account may meet 1,000 orders in vain in a block. A look at the book's depth before trying was dropped: one order of the
sender's own, or one that is unfit, defeats it. A closing fill also summed every stake of a pool that is short of margin.
That sum is now kept until the marks move.

| 20,000 failing closes, by accounts with 250 stakes | Rules 3 | Rules 4 |
|---|---|---|
| From one account | 2.8 to 4.5 s | 2.8 to 4.5 ms |
| From 100 | 2.5 to 3.0 s | 53 to 98 ms |

`cargo bench -p kestrel-exchange -- --stalls --rules N`, three alternating runs on a busy machine. The two changes were not timed apart.

## Isolated margin

A bid at 99 that held 5,000 was hit after a gap to 80, and took 18,099 more. Taking at entry was the plain answer. Three
things were less plain:

- **A market order** must not take its loss at its bound, which may be 40% away. Its fills take what they cost, as they happen.
- **Placing and cancelling fed a losing position,** since margin came back only while it was free: over 9,000 in ten steps
  down. A formula from the position's cost cannot tell the owner's top-up from an order's margin. So the stake now
  notes what it has *borrowed*, and gives that back down to its backstop.
- **Each order through the mark needs its own loss.** A sum kept for the stake cannot tell which order's share a cancel frees. It is
  worked out instead from the 64 newest orders, and only while the book is through the mark.

## Orders that cannot be paid for

Each cost a taker a step, and 29,000 kept a failing account from the bids behind them. A bid backed by too little moved funding by 0.5%.

The first that a match or a funding sample finds now dooms its owner's resting orders of that side and kind. Waiting orders
stay, or a bad quote would end its owner's stop. This is harsh on a maker who is only just short, whose deeper orders might have
become affordable as the first went. A check at entry was left out: marks move under resting orders, so the sample has to check anyway.

The book remembers how far it has passed over doomed orders, which holds only while a doom is never undone. A failed
fill-or-kill order or a reverted call could otherwise make it walk a million orders again, for the price of one step. So the
first dooms nothing, and what a call dooms is passed over only after its slow block. An index of each owner's passed orders
would survive a revert, but costs a tree insertion for each order of a huge cancel-all.

## Doomed orders hold nothing

A stranger's cancel-all used up the block's removals, so a small maker's was carried over and its requote refused. An allowance
for each account would only move the size at which that happens. A doom now takes its orders' sizes off the stake at once. An
operation that needs a doomed order's name, or its place within a limit, removes that one first, so memory stays within the limits.
The order itself is still counted in and out as any other, which keeps loading and undoing independent of the dooms.
