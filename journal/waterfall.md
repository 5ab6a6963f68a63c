# The waterfall

## The problem

Rules 3 levied a bankruptcy on everyone whom the move paid, and left their positions open
([losses-from-marks](losses-from-marks.md); built, and last in force at `83984e2`). Each story below is a test that runs under both.

| Story | Rules 3 | Rules 4 |
|---|---|---|
| The mark goes 100, 85, 100 with an empty fund. A small short has 10,000 | Under 4,000 | 10,000; or 15,000 if it is needed to pay |
| A stale position shields a long through a dip of 7 s. Its short has 100,000 | 50,000 | 200,000 |
| A long slides to 94 in steps of 1%, past bids for a thousandth of it | It waits until it is bankrupt | The fund gains its cushion at 96 |
| The same beside a halted position, past deep bids | The fund loses 199,000 | Nothing; the owner keeps 31,000 |
| A full fund, and a bid one tick under the mark | A hedge is closed, and loses 90,000 | It is untouched |

The levy took a paper gain from a position that could lose it again. Refunds, hedgers and late jumps each needed an exception for
that. Closing the payer where it pays needs none. The takeover is Hyperliquid's idea, and holding back withdrawals dYdX's.

## Choices

Only the chosen option of each was built.

**Bankrupts, then payers, and only then the book.** Taking accounts in one pass is simpler. But a failing hedger's liquidation
then fills a maker, whose new position can be the largest when the fund deleverages, and it pays for a move that gave it nothing.
The price of this order is that the cushions of the same move reach the fund only after the payers have paid.

**A payer's share is exact.** A price is whole ticks, and a tick on a large position is real money. Rounded up, dust could flip a
tick for everybody; rounded down, every deleveraging would leave debt. And funding can be less than a tick. So the price takes the
whole ticks, and a transfer the rest.

**The fund's account is opened at its first takeover.**

| Option | Why not |
|---|---|
| Account 0 | Its stream is custody's |
| A reserved number | Streams, views, privacy and the checker all index accounts densely |
| The next number at the activation | A new venue activates at once, so its first trader would be account 2 |

As an ordinary account it has a stream, records, funding and statements for nothing. Its fees and the deficits that it pays reach
it as one transfer a block, which saves each liquidation an event.

**Old debt** is a number of its own, as the fund's equity alone cannot tell a new loss from an old one. A halted mark that was
wrong in the fund's favour would repay it, and its correction would then charge it to later gains. So it moves only as far as
every price seen agrees.

**A buy goes `backstop / (2 + backstop)` through the mark, and a sale `backstop / 2`.** After a step of half the backstop a short's
value has grown, so its cushion is 0.99% and not 1%.

**Sound accounts cost no work.** The budget must not depend on caches, so the only charge for looking at them would be all their
positions, at every price. With 40,000 makers in 250 markets that is ten million, and withdrawals would be held in calm markets
for work that nobody does. Failing accounts, steps, trades and ranking are charged. The look at the sound ones is at most one a
move for each, and [levels and bounds](price-levels.md) spare most of them that.

## What the searches found

`one_crash_leaves_no_debt` no longer holds without exceptions. Both need an empty fund.

- A waiting jump counts in its holder's favour, and can back a deficit in another market. That market is cleared meanwhile. If the
  jump is withdrawn, or deleveraging then takes its gain, the deficit is debt. Not clearing the market (reasoned) would charge
  whoever traded there since, for days if it is a halt.
- Deleveraging can bankrupt a hedger whose losing leg is the other side of the fund's own winning one (1 seed of 1,000). The two net
  out, and no position is left to close. Going back to earlier payers for more (reasoned) is a levy again.
