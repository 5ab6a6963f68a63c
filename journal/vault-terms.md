# Making the vault fit for outside money

## The problem

The first vault conserved money, and gave it to the wrong people. The tests in
`crates/program-test/tests/vault` showed this on its code:

| Case | First vault | Now |
|---|---|---|
| The manager trades with an accomplice 5% from the mark, for a day | 9% lost, limited only by the test's length | At most 2% |
| It churns at the mark, for the fees | 4% lost, likewise | At most 2% |
| 90% leaves a vault that is 1.95 times long, then a fall of 3.5% | The rest is 19.5 times long, and is liquidated | 10,000 becomes 9,335 |
| A request of 1,000 behind one of 80,000 | `Serve` reverts | Paid at the second turn |
| A rebalance into an empty book, 10 ticks deep | 6 of 180 quotes remain | 180 |

## Measuring a loss

Only the chosen design was built. The others were rejected by reasoning.

- **Fill prices against the mark that a program reads.** That mark is a second old. A manager can send a call
  every second, and its accomplice takes the other side only when the real mark has moved.
- **Any fall in the share price.** It is simple and misses nothing. But an honest vault at 3 times leverage would
  be stopped by a move of 0.7%, and a rise would hide a theft of the same size.
- **Equity before and after the orders.** Both are at the real mark, and fees are in it. Chosen, for fills in a call.

Resting orders fill where no program sees it. Their exact loss can be had by storing every position and cost at
each call, and comparing. For the benchmark's 250 markets, that was estimated at 45,000 more late gas a rebalance. So
a tally for each market holds back a reserve, and takes whatever is gone as filled at its worst price. The price of
that is an assumed maker fee, and overcharging a manager whose ladder is deep.

The call that finds a fill reads marks from before it, which is the first option's hole again. So the next call values it.

## Leaving

Rounding a leaver's lots down lets many small redemptions raise leverage without limit. Rounding up makes the
benchmark's one-lot redemption send 250 orders. So lots round up, but only once unclosed redemptions sum to a millionth.

A strict queue blocks, and one that pays everyone in proportion gives a small request a crumb of each round. Turns,
with half the book left for the next, pay the small one whole. No queue helps against a manager who buys what nobody
bids for, hence leaving in kind.

## Late gas

| A deposit, a redemption, a rebalance | | | |
|---|---|---|---|
| First vault | 21,560 | 23,802 | 233,042 |
| With limits, first build | 22,338 | 37,827 | 256,928 |
| Rare paths out of line | 22,338 | 33,582 | 256,946 |
| No record of a market that need not be counted | 22,338 | 30,486 | 255,770 |

The compiler had inlined the closing of positions into the short path, and a function is charged whole on entry.
What remains in a redemption is mostly the budget's read and write, which its take needs.

## Wrong guesses

An independent set of properties found these, mostly in a749cff, which had passed its own.

- **That a stored equity would do while the vault cannot be valued.** The manager swelled the vault, traded once,
  shrank it, and waited for a stale mark. A holder lost 8.8%.
- **That funding is the market's business.** An accomplice who keeps a quiet book 4% over the mark took 26% to 31% from
  a holder within its lock-up. Now a loss ends the lock-up, and anyone can close what pays.
- **That only a halted market makes a speck.** One lot that nobody bid for kept everyone in, and one offer blocked
  leaving in kind.
- **That a turn which pays nothing is harmless.** It cancelled the vault's orders and paused the manager, for gas.
- **That a vault short of margin may be cut at everyone's cost,** in db57d04. A holder of 100 bid 0.9% under the mark
  and redeemed, and those who stayed lost 7% to 21%. The leaver now pays, or the cut is at the mark.

And the guide's own example, a sole holder redeeming into an empty book, stopped working. It harms nobody, so it is allowed.
