# Three programs written from the guide

To test the guide, a model that had not read the library wrote three programs from it. Each has a test on the test kit, and ran on
`kestrel up`. They are not in the repository.

| Program | Does |
|---|---|
| Ladder | Replaces 200 quotes, counts refusals, and hedges its new fills and its position in another market |
| Tab | Pays a merchant from its float. A second program, a purse, checks and charges the buyer in a deferred script |
| Grid | A `Fund` with deposits and redemptions, whose 20 resting orders anyone may renew |

## Figures

One sender queued a burst of equal calls. Settling is `settling_ms` in the replicas' logs, lowest to highest of five replicas and
three bursts. It was the dev profile on a busy 32-core machine, at load averages of 35 to 60, with no orders beside the calls. The last
column is 85 ms divided by the time of a call, and was not run.

| Call | Gas | Late | Calls | Settling, ms | Calls a second |
|---|---|---|---|---|---|
| Ladder | 291,067 | 280,503 | 300 | 44 to 73 | 350 to 580 |
| The same, hedging only its new fills | 288,421 | 222,842 | 300 | 26 to 99 | 260 to 970 |
| Tab, with its purse | 36,824 | 4,886 | 2,000 | 1.7 to 3.5 | 49,000 to a block's limit of 65,536 |
| Grid: deposit | 55,540 | 8,014 | 2,000 | 8 to 26 | 6,500 to 21,000 |
| Grid: requote, sized by its equity | 101,664 | 85,133 | 1,000, twice over two blocks | 71 to 121 | 700 to 1,200 |
| The same, with a fixed size | 98,490 | 30,126 | 1,000 | 15 to 26 | 3,300 to 5,700 |

## What the guide lacked

- It named no function to call another program, and no reference for the library. The author fell back on `cargo doc` for that, and
  for accounts, `Batch` and `Grant`, and on the test kit's source for its signatures. The guide now gives both.
- It warned of late reads of storage, but not of accounts. `read::account` of the program's own account is late for all but a block's first
  call. That made the grid four times slower, while a lone call showed 30,052 late gas.
- Its maker hedges only the fills of the call itself. And its 10 lots of BTC are too small to rest on `kestrel up`: the call commits
  with every quote refused.
- A missing `--spend` reverts with `this key may not do that`.

## What trying the lender found

The lender took a vault's leverage to be its positions over its account's equity, which leaves out cash. With half set aside and a fall of
25%, a pledge of 62,500 counted as 34,375, not 56,875. So the pool's price lost 14,625 of a covered loan of 49,000. With 40% set aside and a
fall of 30%, the manager bought her collateral 9% under the mark, and suppliers lost 3,199 for good.

**Wrong guess.** `Report` tells the total of shares in all vaults since 0.2.0, so the first fix used it. But it looks through up to 2,000
places of the queue, and the test with 64 dead credit lines ran out of gas. The vault now has `Assets`, which a call asks once.

These were left. [Forced sales](forced-sales.md) takes up the first three.

- One lot worth 100 without a bid keeps a loan of 49,000 from being enforced, until a supplier bids for it. Leaving it open would change the
  other holders' exposure, and the pool has no margin to take it in kind.
- A pledge of a tenth of a vault of three lots is not sold at 2% under the mark, since closing a whole lot costs more than its share may bear.
- With half as cash and a fall of 31%, bids 1% under the mark repay the loan, but none 4% under trade. That loss would pass the account's own equity.
- With no other bid, a defaulter bought its collateral 4.8% under the mark at the third try. That recovered 37,000 of 49,000, just above the
  sale value. Refusing its account would only move the bid to a friend's.
