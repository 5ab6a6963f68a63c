# How far a mark is trusted

## The problem

The first rules knew a fresh mark and a stale one, and a pool with any stale position was frozen. A
position worth 1 kept an account from being liquidated until it was 47,000 in debt, and kept an account
of 1,000,000 from withdrawing 1. Resting orders traded on with every price stopped. The last price sent
was the mark, so 6,500 for 65,000 took an account of 39,974 and 18,526 of the fund. A halted mark counted
in full in a vault's share price. The tests in `exchange/tests/rules/marks.rs` show each under both rules.

Only the chosen options were built, but for the two marked as tried. The rest were weighed by reasoning.

## A position without a trusted mark

| Option | Why not, or why |
|---|---|
| Freeze the pool | What there was. Size does not matter, so dust is a shield and a lock. |
| Use the last mark | Liquidates the live leg of a sound hedge. |
| Ignore positions below some value | Just above the threshold the shield is back. |
| A range of prices: pay out on the worst, liquidate on the best | Chosen. Its effect is proportional to size, both ways. |
| A range that widens with age | Truer after hours. But an account's fate would then drift with no event to explain it, and the shield would grow. The operator can widen `doubt`, or settle the market. |

The range runs from 25% below to 33% above, not 25% each way: a mark that is wrongly 76 for 100 passes
the jump guard, and the truth is then 32% above it.

Margin bounds stay at the last marks, and doubt is added when a check is made. Putting it into the bounds
would have made every change of trust a move of 25%, after which every account is measured again. With no
doubted market a check tests one empty list. With some, it walks the shorter of that list and the
account's stakes.

Programs of the first release see one equity. The worst would sell shares cheap and the best would redeem
them dear, so the only safe answer is a refusal; and a refusal for any doubt lets dust lock a vault. It is
refused above a thousandth of equity. Newer programs can ask for both ends.

A fill that would add risk on a stale mark stops the taker. Removing the maker, as other failed checks
do, would let one closing order clear the book in an outage, just before liquidations need it.

Tried: holding back funding on a stale mark too. The tests of a step back in time failed, and showed that
it has no point: a stale mark is the one that the samples were taken on.

## Several keys

| Case | Chosen | Instead of |
|---|---|---|
| An even number | The point between the middle two that is nearest the mark | Their mean, which one of two keys moves by half its error |
| Who counts | The keys that have priced this market | All granted keys: a spare key, or one feeder for each half of the markets, would stop a venue at its upgrade. The price is that a new market's first key is alone until a second votes. |
| One key left | Followed within 2% for a minute, then freely | Following at once, which hands the mark to whoever can silence the others |

Tried: holding a lone key within 2% until the others are revoked. A review found that one price set by hand
with a second key, days earlier, would then keep every crash out until an operator acted.

## Jumps

Capping each step, as some venues do, liquidates people on the way to a price that was a slip, and lets a
crash through late. Asking for a second price fails a feeder that sends seldom. So a jump stands by time
alone, for 1.5 s: a feeder that sends each second gets its correction in, and a crash counts within 2 s.

Two simple rules fail. If each new wild price restarts the clock, a crash that keeps falling never gets
through. If none does, a slip sent at 1.4 s of a real jump counts at 1.5 s. Hence the second jump with its
own clock, and the one close of trust between the two.

## The band and funding

A band of 5% or 15%, as other venues have, would refuse sellers in the seconds in which a crash is ahead
of the mark. It has to be wider than a jump, and is 40%. It cuts an order's price and does not reject it, as
clients send market orders with extreme bounds.

A funding sample takes the price at which a side has 10,000 of depth, not the mean up to there, in which one
lot at a wild price still has weight.

## A lone key, again

After its minute a lone key was followed freely, so whoever could silence the others could set any price. Refusing only its
jumps would not do, since four steps of 24% reach a third of the mark in eight seconds. Under rules 4 it is held within one
`jump` of the mark at which it was left alone. A leash that widens with time was considered, and is the same fault later. The price
is that a crash of over 25% with one live key leaves the mark stale until the operator revokes the others, for which
`oracle_silent` has been asking since they fell silent.
