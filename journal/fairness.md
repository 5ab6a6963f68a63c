# Testing fairness, and auditing the programs

## The problem

Every fault in who bears a loss passed the tests. Money was conserved, and the reference model agreed with the engine, because it
copies the rules. Nothing said what a user may rely on.

A model that did not write the code wrote the properties below, from the list of faults, before reading the new rules and programs.
It then read those, and attacked them on a running venue. Properties marked † were added after that reading, for what it found.

## The properties

They use only requests, queries and calls. Each has a *verdict*: it broke, it held, or the case never got to the situation that
matters. A test asserts that none breaks, that enough get there, and that the same property does break where the fault is.

```sh
cargo test -p kestrel-machine -p kestrel-program-test --test fairness -- --nocapture   # FAIRNESS_SEEDS=4000 runs more
```

| A trader may rely on this | It breaks |
|---|---|
| A sound account gives up at most its profit in markets where an unsound one lost, and is not liquidated | Under rules 1 |
| Nobody sound pays while the fund can, and nobody is left owing | With a fund of 1 |
| The venue owes nothing that rich winners' gains could bear | Under rules 1 |
| Renumbering markets and accounts does not change who bears a loss | Under rules 1 |
| One lot in a fresh, stale, halted or jumping market changes everyone's fate by about its value | Under rules 1 |
| It stops no withdrawal and no trade elsewhere; one lot at the touch moves no funding | Under rules 1 |
| A wild price that is corrected within 0.8 s changes no money, position or order | Under rules 1 |
| Nor does one lying key of two to five | Under rules 1 |
| A real crash gets through in 2 s, whether it stands, wobbles or runs on | With a deadline of 0.5 s |
| No fill adds risk on a stale, halted or jumping mark | Under rules 1 |
| A taker fills a tenth from the mark, and never at twice or half of it | Under rules 1 |
| Nothing of a settled market is left in any account; an old position's exits do not close the next | Under rules 1 |

| A holder or supplier may rely on this, on the default terms | It breaks |
|---|---|
| Others' deposits and redemptions neither lower a holder's value nor raise its leverage | On the first vault |
| Nor in a vault that is short of margin † | On the first vault |
| A manager with an accomplice takes at most the budget, and stays within the leverage cap | On the first vault |
| A mark in doubt is no way round that † | On the first vault |
| Funding drains at most twice the budget from a holder who is locked in † | If the holder sits still |
| A visitor cannot leave with the holders' gains | On the first vault |
| A halt protects holders from a wrong mark † | Without the halt |
| A small redemption does not stick behind a large one | On the first vault |
| Dust that no book takes keeps nobody in † | With a real position |
| A holder who accepts the cost can leave in a crash † | If it accepts none |
| A call that redeems nothing from deep books does not disturb the manager † | If it does redeem |
| Others' supplies, withdrawals and enforcements harm no supplier and no holder | On the first lender and vault |
| Leaving early or coming late shifts no loss; a defaulter gains nothing while suppliers lose | On the first lender and vault |
| A dust loan that cannot be valued keeps no supplier in † | With a real loan |

Three choices kept the formulas out:

- **Tell a story twice.** Traders, deals and a move of prices are data. A property compares two tellings, with and without dust or
  under other numbers, or compares one with what everybody would have if all paid in full.
- **Find thresholds by experiment.** The dust property first gives the account 3 more and 3 less. If that changes a fate by much, the
  case is near a threshold and does not count.
- **Renumber only with empty books.** Whoever is liquidated first must get the best bids, under any rule.

No property was loosened after it failed. Two things were corrected. The random manager reached half the budget in only 5 of 30 cases,
so it was taught to aim at the half that is kept for closing, and now does in 23. Equal entry prices were added to the renumbering with
a tolerance of 3 lots, not a hundredth of one, since equal positions share a deleveraging in whole lots.

## The audit

The source of the vault, the library's `Fund`, the template, the lender and the liquidator was read for each way in which value or
a way out could depend on somebody else. Each suspicion became a property, or was dropped. Then scripts drove `kestrel up` through the
command line, with `kestrel oracle -` for prices, as manager, borrower, early leaver, visitor and griefer. A day cannot be skipped there, so
vaults that had to be left had `lock_up_ms` at 0 and all else at its default. The properties skip time, and use the defaults whole.

The known faults, repeated there:

| Fault | Before | Now |
|---|---|---|
| A bystander with 100 is deleveraged | 0 | 102.16, and the venue has no debt |
| Stale dust beside a fall of 30% | −47,076 | 542.75, with the dust or without. A rich account with dust withdraws and trades, and a resting bid is not filled on stopped prices |
| 6,500 is sent for 65,000, and corrected | 0 of 39,974 | 39,974. An order at ten times the mark is removed. A real fall to 45,000 showed after 1.6 s |
| A halt at 70 for 100 | A deposit gained 43% | The deposit, `Enforce` and `Supply` revert |
| The manager trades at 95 and 105 with itself | 6.40 of 100,000 is left | The 12 trades revert. Smaller ones got 1.96% from the vault and 1.8% from the template |
| 90% leaves, and the price falls 3.5% | 2,032 | 9,317.50 |
| A visitor; the queue | 220 of 245 taken; stuck | Every way out refuses a visitor. 1,000 is paid in the second turn behind 80,000, which can then be taken back |
| A loan goes bad | One supplier left at par | `Enforce` recovers in parts. The leaver gets 41,534 and the stayer 42,192. The defaulter gains nothing |
| A credit line dies | Par | The old supplier bears all 20,000, and a new one none |
| An isolated position is settled | 400 stayed behind | All 1,100 can be withdrawn, and its stop is gone |
| The smaller ones | | The liquidator finds the isolated position and reports 487; a losing `Backstop` reverts; 180 of 180 quotes rest; one lot sets no funding; fees can be withdrawn; the three slips of the command line are refused |

## Findings

All were in the new code, and had passed its own tests.

| Where | Finding | Now |
|---|---|---|
| Marks | A key that had priced once and died left the other unable to move the mark by over 2%, for ever | A lone key is followed after a minute |
| Sandbox | Its stand-in oracle repeated the old mark, so a crash set by hand never counted | It repeats the jump |
| Losses | A bankrupt's doubted position counted at its imagined best, so a quarter of its value became the venue's debt while winners kept their gains (8 of 4,000 seeds, up to 5,130 in the five printed) | Only prices really seen count |
| Losses | The profit that a bankrupt's jumping position showed at its old mark counted as backing, and vanished into debt (seeds 1598 and 3781) | What a doubted profit backs stays open |
| Losses | While the fund covered a close, the lowest account among equal entries was deleveraged for free, and the others paid for the next wave (seed 308: 61,014 against 58,902) | Ties always share |
| Losses | A chosen leverage stayed listed in a settled market | It is reset |
| Vault | On a stale mark, losses were measured against an equity that no redemption updated. After swelling and shrinking the vault, a manager took 8.8% | No fills on a doubted mark |
| Vault | Funding was outside the budget: an accomplice took 26 to 31% from a depositor within its lock-up | The lock-up ends at a loss of the budget, and anyone may `Cut` |
| Vault | One lot in an empty book stopped every redemption and enforcement, and a one-lot offer stopped those in kind | Such dust is left open, and a leaver in kind lifts the offer |
| Vault | Nobody could leave while the books were over 1% from the mark | `min_amount` widens the band |
| Vault | A holder could cancel the vault's orders and pause its manager for ever, by foreclosing on itself at no cost | Such a call does nothing |
| Vault | Short of margin, it cut its positions at everyone's cost. Any holder could bid low and redeem, and those who stayed lost 7 to 21% | The leaver pays. `Cut` trades only at the mark or better |
| Lender | A loan of 0.08 locked a pool of 300,000 for as long as one of the vault's markets was halted | Dust counts as nothing to a leaver |

Each fix was then checked by its property or on a running venue, but for the lone oracle key, which has its author's test alone.

One suspicion was wrong: that a manager could sell at the old price while a jump waits. The exchange trades nothing then.

## What is left

The programs' properties held for 300 seeds each, and the exchange's for 6,000.

A doubted profit can still become debt if the book or a settlement closes the position that it backed (reasoned). No property
gets there, as the one on debt has empty books.

What a depositor still risks, seen on a running venue or reasoned as marked:

- **Funding needs a watcher.** Until somebody sends `Cut` or leaves, an accomplice in a quiet market takes up to 1.5% an hour (reasoned from
  the finding above).
- **A position of over 0.2% in a market without bids** stops `Redeem`, and by the same code the queue and `Enforce`. Leaving in kind works,
  but takes a `min_amount` if a large offer rests under the mark. Somebody must bid before a loan can be enforced.
- **A vault that is short of margin** pays only large leavers until it is cut, which needs an order at the mark or better.
- **A resting order can lose more than the budget** if the mark moves over 5% against it (read).
- **Suppliers who stay hold a larger part of the loans** when others withdraw idle cash (read). The properties bound their value, not that share.
