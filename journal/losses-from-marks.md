# Counting losses from the marks

## The problem

Rules 2 counted losses and gains from entry prices, which traders choose.

| Story | Rules 2 | Rules 3 |
|---|---|---|
| A pair trades at 80 and 65.1 with the mark at 100, which then falls to 80 | The winner keeps all, and the venue owes 49,000 | The winner pays |
| A bystander with 70,000 is short from 200, and a fall from 100 to 90 bankrupts others | 56,666 | 72,619 |
| One lot is bought far above its mark and halted, beside a long that falls | −39,300 | 2,500 |
| A pair hands margin over and bids for its own liquidation, on one tick | The fund loses over 0.5% of the position | Nothing |

The fairness properties had passed, as all their deals were within five ticks of the mark.

## The rule

Two changes carry the rest. First, nothing but a move of the marks can make a deficit: closing some lots may cost at
most their share of the equity, whether the owner, a bot or the engine closes them. The fund no longer pays for
slippage, since whoever bids can take that. The price is more deleveraging, as a bankrupt sells only at the mark.

Second, a deficit is answered at the end of the request that moved the mark. Nobody has traded since, so every lot on
the other side has gained exactly that move, and all pay alike. Deleveraging then moves no money, and needs no ties.

| Option | Why not |
|---|---|
| Remember each bankrupt's last solvent marks, and charge those it is deleveraged against (reasoned) | A winner can pass its position on before the close. Then a newcomer pays, or nobody. Any ranking can be gamed: by entry price, or by splitting a position. |
| Let marks change only at a close (reasoned) | It closes that gap, but not the one behind a backlog or a doubted hedge, and delays every price. |
| An index like funding's (reasoned) | Constant time, but it cannot leave a hedger its margin, and would show as funding. |
| Charge all holders at once (chosen) | A pass over the holders, whenever the fund is short. |

That pass is the cost of the design. `cargo bench -p kestrel-exchange -- --crash`, with `--rules 2` for the old
figures, in thread CPU time on a busy machine:

| Longest block, 400,000 holders | Rules 2 | At first | With prefetching, and charged in account order |
|---|---|---|---|
| With bids | 28 to 41 ms | 31 to 63 ms | 31 to 63 ms |
| No bids, empty fund | 29 to 32 ms | 306 to 580 ms | 148 to 241 ms |

A fund that covers the deficits skips the pass. Most of its first cost was cache misses, as each of 250 markets went through
the accounts anew. Of what remains, charging 200,000 winners takes 40 to 140 ms the first time and about 25 later, so fresh memory
for events and the journal is the likely rest. Finding what they can bear takes 35 ms, and examining them again 20.

The pass is still outside the block's budget. Only an index would end that, and it needs another rule for hedgers, as it
charges every lot alike, and a way to tell old payers from new holders at a refund.

## What I got wrong

Charging at once means charging too early at times: the book may pay over the mark, or the price may return. So levies
can come back. My first version (`e00036c`) returned whatever the fund had spare. It passed my search over 8,000
seeds, and a second model that tried it without that search's yardstick broke it within minutes.

| Finding | Now |
|---|---|
| Older debt swallowed refunds: three corrected prints took a short from 50,000 to 5,000 | What the fund lacked before is kept apart |
| A deficit that lingered behind a halt kept all levies open. Each tick moved money from new holders to old, and one halted lot mixed unrelated refunds | Only a failing payer is refunded early, and levies are final within 5 s |
| I excused a deficit that a waiting jump would cure. If the jump was a slip, it became debt | Deficits count at the marks, and the levy comes back |
| A winner's guessed doubt shielded its gain | No doubt does |
| Three accounts routed a gain through a hedger, which kept its margin, and left debt | What a hedger keeps is a claim on its other leg |

My search compares the group with the same positions under the same rules, so it cannot see a fault that both share.
It now also asserts that a gap leaves no debt.

The last finding weakened a property. A sound trader used to pay only in markets where an unsound one lost. It now also
pays where one lost that is sound only thanks to gains that owe a levy. It still never pays more than that move gave it.

## Legs that move at different times

A hedger's legs need not move together, as a jump waits. At first a winner kept what a waiting jump would cost it, and the
jump's gains were to pay instead. A price that never stood then left debt, and so did 11 of 3,000 seeds of
`one_crash_leaves_no_debt`.

| Option | Result |
|---|---|
| Charge the winner once the jump is taken back (reasoned) | A price that nobody confirms or corrects waits for good |
| Ignore waiting jumps (reasoned) | No debt, but the levy fails a hedger that the whole crash leaves sound |
| Charge at the marks, and refund if the jump stands; a hedger's margin goes before debt (chosen) | 3 of 3,000 |
| Also: never charge a refund again to a bankrupt, and keep a claim's unmet part for the next round | None of 20,000 |

I had taken all 11 for late legs. The last row's faults were not about time.

## Deficits from rules 2

One that is open at the activation belongs to no move, and at first became debt. Making the activation wait (reasoned) lets
one halted market hold up an upgrade for days. So the activation is itself a move, whose gains are the other side's profits
since entry. Rules 2 would have charged only the most profitable of them; this charges all.

## What is left

A wobble over a deficit that lingers behind a halt can leave one swing's levy in the fund. A hedger whose losing leg came
first can lose its maintenance margin to the levy, as that leg's winners may have traded since.
