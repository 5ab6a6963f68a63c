# What a leaver closes, and what a lender may sell for

The results are from `crates/program-test`, on the programs of 0.3.0 and on today's. Only the chosen options were built.

| Case | 0.3.0 | Now |
|---|---|---|
| 0.4% of the shares leave a hedge whose short leg is one lot | They take that leg | Nothing is closed |
| 8% leave a hedge of four lots in 40 steps | Long 92 million, short nothing | Hedged to 2% |
| Collateral of -20,000, or margin short, and an empty book | No exit in kind | Paid, to an atom |
| A 3 times vault gaps 17%, with deep bids 1.2% under the mark | 0 of 49,000 recovered | 46,000, all that the bids pay |
| 100 crumbs in the vault's queue | Six calls recover nothing | All |
| A credit borrower hides its account for twelve years | It pays no interest | It pays more than in the open |

## Large lots

Whole lots cannot be shared out, so somebody's exposure must change. What must not change is its direction.

| Option | Verdict |
|---|---|
| Round each position to the nearest lot | Cures 0.4%, but a leaver of 40% or 60% still leaves half a lot unhedged. |
| Refuse such exits | Keeps holders in. |
| Forbid the manager large lots | Any vault gets there by shrinking, and small ones could not trade. |
| Allow an error of 2% for each exit | Forty exits strip the coarser leg a lot at a time. So what is closed ahead is carried, as a negative fraction. |
| Raise the part for all positions until the error is small | Chosen. It can end at the whole, which a holder of 0.4% could not pay for. |
| Close nothing, and let the leverage rise | Chosen for the first 5% of the shares, where the part would more than double. |

The leaver who passes that 5% still pays for all that is closed, as it paid for a whole lot before. Charging those who
stay would let it collect the spread as the maker. A vault with no free margin ignores negative fractions, so there
repeated exits can each take 2%.

## A vault that is short of margin

The exchange lets nothing leave an account that lacks initial margin or collateral. So a leaver had to close more than its
part, or have the vault cut at the mark, and both need a book. The same rule stopped foreclosures after a gap, just when
they matter. But closing a part of every position and taking that part of the equity leaves the rest backed exactly as it was.
`FREES` allows that and no more: whatever stays open of the part is taken off at its full value, or a program could close
only its cheapest position and withdraw against the others.

## The price of collateral

**Wrong guess.** A sale could cost 3% of the pledge. But the cost is a distance from the mark times the leverage, and a
gap raises the leverage: at 5 times, 3% is 0.6% from the mark. No stateless rule can tell honest bids 1.2% under the mark from
a defaulter's own.

| Option | Verdict |
|---|---|
| Sell at any price, and keep counting 97% | Whoever leaves first escapes the loss. |
| Let only suppliers force a wide sale | A defaulter supplies an atom. |
| Count the pledge at the venue's liquidation band, 5% of its positions | Chosen. Enforcing still never lowers a supplier's value. A leaver forgoes more, unless it enforces first. |
| Go to that band at once | One call sweeps a thin book down to the defaulter's bid. So the band starts at 2% and widens by 1% a second. |

The price is that in a book where nobody else bids for three seconds, a defaulter takes up to that 5%. The cost stops at
what was held back in lending. Without that, the manager of a vault with a high cap could borrow, lever up 19 times, and buy its
collateral for a twentieth.

## Hiding

A borrower can always look dead, by hiding or by moving its margin, so locking the viewer would not help. Instead it must not
pay: what is written off runs on at the pool's highest rate. The pool's own index would not do, since a write-off lowers
the share that is lent out, and with it the rate. A second index would cost every call a division, and overflow within 15 years
at a rate of 300%. So the interest is computed by squaring, only for those who have defaulted.

## Listing loans

A list or a heap of loans would be one more value that every loan writes, and so stop loans from being planned side by side. Accounts are
numbered without gaps, so the pool reads 512 of them at a time instead. `Enforce` reads the same page first. That
costs gas, but the gas of a refusal is then the same for every account on the page.
