# Stops from before a halt

## The problem

A pool that a halted position may have bankrupted [closes within 0.1% of the mark](bugs/lost-account-gave-away-its-margin.md). A stop from before the halt is exempt, and can cost the backstop margin that it frees, 2% by default.
If the best bid is a friend's and the pool is lost, the fund pays for that. We looked for a rule that ends this without [holding up a sound account's stop](bugs/halt-holds-up-a-stop.md).

## Why no rule can tell the cases apart

Whether the pool is lost shows only when the halt ends, and whether the bidder is a friend never shows. Up to the fill, the log of a lost account and its friend is that of a sound account and a stranger.
So a rule must treat both alike. If the stop fills at the bid, the bidder has the discount. To deny it that, a rule must refuse the fill, find another buyer, or take the discount back later.

## Options

An account of 100,000 is long 400,000 in each of two markets, and one is halted. The other falls 2% and fires the stop, with the best bid 1.2% under the mark. It then falls to 10% down.
`holding_such_a_stop_up_would_cost_its_owner_or_the_fund_far_more` runs the first two rows. The others were only reasoned through.

| Option | The halted price was right | It was 30% too high |
|---|---|---|
| **Fill at the best bid** (kept) | The owner has 87,200 | The fund pays 32,800, of which the bidder has had 4,800 |
| Hold the stop to 0.1% | The owner has 60,000 | The fund pays 60,000 |
| Hold it to 1%, as far as the fund itself sells | As the row above: this was the earlier bug | A friend bids 1% under the mark instead |
| Fill only against bids that are older than the halt too | Makers requote, so nearly every stop is held up | The friend lays its bid as early as the stop was laid |
| Widen the room from close to close | Every such stop is late in a falling market | A friend whose bid stays the best gets the same, later. It would stop only one who empties the book for a moment |
| The fund buys in the bidder's place | The fund cannot sell into that book, and bears the whole slide for a sound account | The fund pays 60,000 |
| Take the discount back if the pool proves lost | A maker's gain is locked for the whole halt | Any maker's acknowledged fill is repriced beyond its limit, for a stranger's loss in another market |

Holding up does save the 4,800 if the market stays where it is. But the discount is bounded, and the slide that a stop is there for is not.

## What remains

The gift needs a stop from before the doubt, a mark that reaches it, and no better bid from anyone. The stop cannot be moved or enlarged afterwards. It costs no more than the backstop margin
that it frees, which is as much as the waterfall lets the best bid have of any failing pool. It stays among the [limits](../docs/guarantees.md#limits-that-are-no-defects).

An account that [owes a withdrawal](bugs/owing-account-traded-its-debt-away.md) looked like the same case, but is not. The venue knows that the money is not its own, so its stops have no exemption.
