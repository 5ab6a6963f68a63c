# Who pays for a bankruptcy

This is rules 2. [Losses from the marks](losses-from-marks.md) replaced it.

## The problem

Rules 1 spread a pool's deficit over its positions by value, as a worse closing price. An account with
110, long 10 X and 10 Y at 100, saw X go to 99 and Y to 50. X's short was closed at 126 and lost all its
100, the fund ended at −160, and Y's short kept 370. Money was conserved and the model agreed, because it
copied the rule.

Reading for the same kind found more. The first bankrupt by account number used up the fund, so the second
one's counterparties paid for both. Of two equal shorts the lower number paid everything. And a bankruptcy at
a settled market's final price went straight to a negative fund, while the winners were paid in full.

## Options

**A closing price for each position, by its share of the losses** (reasoned, not built). It is the
smallest change, and mends the first case. But the price differs for each counterparty once it is capped at
that one's entry, a tick rounds each share, funding received cannot be expressed as a price, and the fund
still goes to whoever comes first.

**Charging every winner in the market** (reasoned). It is the fairest, and leaves the least debt. It is
either a pass over all holders, which no close may make, or an index like funding's, which cannot stop at
each position's profit.

**Trading at the mark, and charging afterwards** (chosen). The fund pays each deficit at once, even
into the negative, and notes which side of which market it was owed to. At the end of the close the fund's
lack is split over those notes, and then over the profits that the close realised there. Shares are exact to
an atom, settlement uses the same code, and the public trades stay at the mark. The case above ends with X's
short at 102, Y's up 108, and no debt. The cost is one more event for each party.

Three limits keep a charge from doing harm:

- A market answers for no more than the bankrupt lost in it. Fees, losses realised earlier and the book's
  slippage are the fund's.
- A pool pays only down to its maintenance margin. Otherwise taking a hedge's gain makes the next bankrupt,
  whose counterparties had no part in the first loss.
- Old debt is never charged to later gains.

The book needed the same care. Its limit was also set by value, so a bid at 70 for Y could take the position
that caused the loss and leave X to answer for the rest. A pool that the fund cannot cover now sells a
position only for that position's share.

A pool is liquidated only if it fails with its doubted positions at their best. I first used that value for
the deficit too. The fairness properties then found debt while both winners kept large gains, in 8 of 4,000
seeds: the quarter that a jumping position might have gained was left uncharged, and came back when the
winners had gone. A bankrupt's deficit now counts only prices that were really seen. The price is that a
bankrupt keeps what a stale position later gains.

A profit that was really seen can vanish too, and 2 of 6,000 seeds left it as debt. Ignoring it (reasoned) would
let a bankrupt keep a whole halted hedge at the winners' cost. Waiting for every mark (reasoned) would let dust
put off a bankruptcy. So claims ignore that profit, and the part of each losing position that it backs stays
open. If the profit goes, there is still a loss to claim for, and a gain to pay it.

## Ties

Equal entries split the lots by size. At first they did so only when the fund was short, but whoever is
spared in one close is left to pay in the next. I first let 100 positions share in
each market (`b5b6718`), guessing that the extra trades would hardly count. In the engine's crash benchmark
every entry ties, and they used up the close's 10,000 trades.

`cargo bench -p kestrel-exchange -- --crash`, with no bids and an empty fund: 400,000 holders in 250 markets.
The counts are exact. The times are thread CPU time on a busy machine, from one to three runs.

| | Trades | Closes that liquidate | Failing accounts, summed over closes | All closes |
|---|---|---|---|---|
| Rules 1 | 120,220 | 37 | 2,350,592 | 344 to 389 ms |
| 100 ties in each market | 433,032 | 45 | 2,584,992 | 1,501 ms |
| 500 ties in each close (chosen) | 142,089 | 37 | 2,350,592 | 451 to 550 ms |

With bids, rules 1 and 2 make the same trades in the same closes, in 183 and 188 ms. Sharing ties under a
sufficient fund too changed neither count of trades.

So account numbers still decide among ties beyond that share, for single lots and atoms, for who reaches a
thin book first, and for who falls into which close when there are more bankrupts than one takes.

## What ends with a position

Finding a position's reduce-only orders by walking the stake's orders would put a scan on every fill that
flips a maker. They have their own index instead, which only they pay for. Removal waits until the matching
is final, since fill-or-kill may undo it and a doom cannot be undone.

Isolated collateral returns when its position closes, but not while the stake has orders: they were accepted
against that money. A settled market's isolated stakes are found by an index of the live state, not noted when
they close, so those that rules 1 left behind go at the first close under rules 2.
