# An enforcer buys the pledge, and the vault sells nothing

**Problem.** The lender of 0.4.0 enforced a loan by having the vault sell the pledge's part of its positions. Three faults came from that, and
[each attempt to mend one](forced-sales.md) broke a promise to somebody else. All three were seen on real processes, with a loan of 49,000.

| Case | 0.4.0 | Now |
|---|---|---|
| [The manager holds a position without a bid](bugs/managers-position-holds-up-its-sale.md) | Nothing is recovered | All |
| [The pledge, worth 46,000, is less than a lot](bugs/short-loan-on-less-than-a-lot.md) | Nothing | 46,000, less the discount that buyers wait for |
| [The defaulter is the only buyer](bugs/lone-defaulter-buys-its-pledge-cheaply.md) of a pledge of 42,000 | 31,560 | At least 37,360 |

**Wrong guess.** The earlier work rejected a purchase because "it needs capital, and bidding for the position already does as much". It does not.
A bid has to be for whole lots in every market, and whoever wins it is chosen by a book that the defaulter can fill. Shares divide without limit, and moving them changes nothing for other holders.

## What others do

In [Morpho](https://docs.morpho.org/concepts/morpho-blue/core-concepts/liquidation/) anyone may repay up to the whole debt, for collateral at a fixed bonus of at most 15%.
[Debt that is left without collateral](https://docs.morpho.org/morpho/concepts/advanced-concepts/bad-debt-realization) is shared among the lenders at once.
[Derive](https://docs.derive.xyz/liquidation-parameters.md) auctions a portfolio at a discount that grows with time. We took the purchase and the write-off from the first, and the auction from the second.

## The discount

A buyer must close or hedge the positions behind the shares. So the discount is a ratio of those, and not of the shares' value: 2% of the value would be 0.4% of the positions
at the leverage of 5 that a gap leaves. It reuses the term `reward_ppm`, so the terms keep their encoding.

While the borrower can spare the discount, it is given at once. Beyond that it is the suppliers' money, and there were two choices: whether to auction it, and where to stop.
Each was run on the real engine. The loan is 49,000, on a vault 2.9 times long that has gapped 18%, so 1,200 is lost whatever happens. One buyer looks every minute for two hours, and
buys once the discount covers its *cost*, which is a ratio of the positions. For 0.4.0 it bids that far under the mark. A slide falls 0.2% of the first price each minute.
A walk moves 0.5% either way, and its figure is the mean of 40 seeds. The cells are the suppliers' loss with a still price, in a slide and in a walk.

| Design | Cost 0.3% | 1.2% | 3% | 4.5% |
|---|---|---|---|---|
| 0.4.0 | 2,070; 2,070; 2,070 | 4,100; 4,100; 4,100 | 8,450; 10,770; 8,346 | 11,930; 16,570; 11,955 |
| 2% at once | 5,957; 5,957; 5,957 | 5,957; 5,957; 5,957 | 5,957; 49,000; 8,696 | The same |
| **Auction to 2%** | 2,246; 3,401; 2,382 | 4,307; 7,742; 4,196 | 5,957; 49,000; 8,696 | The same |
| 5% at once | 13,091 in each | The same | The same | The same |
| Auction to 5% | 2,527; 3,104; 2,599 | 5,104; 6,815; 4,746 | 8,968; 12,335; 8,898 | 12,833; 17,798; 12,901 |

The auction by itself saves 3,700 of 5,957 when buyers compete, and a defaulter who enforces itself at once gains nothing. It costs in a slide: 7,742 against 5,957.

The limit is a real trade-off, since a defaulter's second account cannot be told from an honest buyer with high costs. At 5% a lone defaulter takes as much as before. At 2% nobody buys
if every buyer's cost is higher, and a slide of two hours then takes the whole loan. We chose 2%. The mark is the price elsewhere, so a buyer of shares can hedge there, and no longer
pays for a wide book here. A supplier can always buy too. A deployer who expects worse sets `reward_ppm` to 5%, and suppliers can read that before they join. The limit [now sinks in a slide](selling-in-a-slide.md).

The price falls for ten minutes, so that a person can answer. Other lengths were not measured.

| Also weighed, and not built | Verdict |
|---|---|
| Refuse the borrower as the buyer | A second account defeats it. |
| A discount that grows with the debt's ratio, and needs no clock | It is largest just where suppliers pay it, whether or not a buyer needs it. |
| The pool keeps the shares and redeems them | That is the sale into the books again. |
| Let one call pay only part of the debt | It spares the borrower a little, and leaves crumbs that nobody wants. |
| Write off a part with each partial purchase | It forgives debt in a dip. The pool's price already shows the loss, so a crumb that is left hides nothing. |

## Moving shares

The vault's new `Transfer` starts no lock-up. Pledged shares have done theirs, and no money enters, so there is no visit to prevent.

**Wrong guess.** Crediting the buyer as any other holder seemed harmless. But anybody can be a lender and send one share to any account, and the call used 2 more gas
if that account already held shares. `no_command_of_the_vault_tells_a_stranger_who_holds_or_has_pledged_shares` showed it once it sent a share. The balance is now added to without a read.
The vault's deployer could still see whether its programs' memory grew by a row. That seemed to need a second call, in which the buyer accepts the shares, but [padding closed it](bugs/memory-named-a-vaults-holders.md).

`Seize` and `Foreclose` stay. They are ordinary redemptions, and a lender of 0.4.0 that is deployed on a new vault falls back on them.
A new lender refuses an old vault, where it could enforce nothing.

## Cost

`cargo run -p kestrel-examples --example cost`. The calls make the same reads, writes and actions. The vault's state is two numbers shorter, and less code starts for less gas. Times were the same within the noise.

| | Gas before | After | Late gas before | After |
|---|---|---|---|---|
| Borrow or repay | 33,568 | 32,991 | 5,155 | 5,155 |
| Deposit | 67,536 | 64,887 | 9,656 | 8,804 |
| Rebalance | 223,366 | 220,927 | 92,072 | 91,226 |

The vault's code shrank from 137 to 114 kB, and the lender's from 127 to 118.
