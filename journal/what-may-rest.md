# What may rest in a book

## The problem

Matching is bounded in steps, and every resting order costs one. 60,000 bids worth a tenth each held up a liquidation
for 65 closes. A bid at ten times the mark rested and filled. On a stale mark one bid kept a long and a short from
closing. A price that was wrong for a second took a sound maker's bids out of other markets. Only the chosen options
were built.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| The least value | A thousandth of `funding_depth`, so that an order's 1,000 steps reach that depth | A setting of its own, which needs a new operation and record, and could disagree with the depth |
| Which orders | Those that can rest | All. Immediate orders block nobody, and redemptions need small ones |
| What is left of a partly filled order | It stays | Removing it, which surprises its owner. Each such scrap needs a trade and a price level of its own |
| A liquidation's steps | All the work that the close has left | 1,000, or 16 in a block that somebody has filled on purpose |
| Reduce-only orders, which need no margin | 256 on a side, and no depth for funding | Keeping their sum within the position, which every fill would have to restore. |
| Dust that rests all the same. Behind 100 accounts' one-lot exits, a seller of 5,000 lots sold 4 | It costs no step, 50,000 times in a block and again in its close | One such exit for each position. A position can shrink under its exits, and 1,000 accounts would still do |
| An order that cannot trade on a stale mark | A closing order removes it. [That was wrong](stops-and-dooms.md) | Passing over it, which makes no progress past 1,000. Rules 2 kept the book for liquidations, which can no longer cost the fund anything there |
| Doubt at a fill | Ignored up to 1% through the mark | My first 5%, which let a pool that a waiting jump would bankrupt give that much away |
| A jump | Most live keys must repeat it in a later block | The median's time, which honest keys advance while the others are silent |

## Stalls

`cargo bench -p kestrel-exchange -- --stalls`, in thread CPU time on a busy machine.

| Case | Before | After |
|---|---|---|
| An order and its cancel beside 125 halted positions | 5.4 µs | 0.18 µs |
| 100,000 take-profits with 16 stops each | One block of 2.1 s | One of 103 to 225 ms, then 638 under 9 ms |
| One bankrupt in 250 markets against 100,000 shorts | Ten blocks of 55 ms | One of 60 ms, then ten under 9 ms |
| In 2,500 markets | Ten of 500 ms | One of 70 ms, then ten under 9 ms |

An account's loss in doubt is remembered exactly, until its doubted positions or their plausible prices change. A bound
from its exposure (reasoned) fails just the leveraged makers that it is for. In one run each of `scenarios/jump.toml`,
the order p99 in the seconds of the jump went from 1,304 ms, with 209,820 refusals, to 109 ms with none.
