# When the lender sees a loss

**Problem.** The first lender priced shares on the face value of its debts, until `Enforce` wrote one off.
With a pledge of 29,600 behind a loan of 49,932, a supplier still left at par. `Enforce` asked the vault
for the whole debt, so it reverted for want of margin while the pledge still covered the loan. It paid its
reward out of a shortfall, to whoever called. A credit line was never written off at all.

Only the chosen designs below were built. The others were rejected by reasoning.

## Valuing every loan at each supply and withdrawal

| Option | Verdict |
|---|---|
| Compare all debt with all collateral | One borrower's spare pledge hides another's shortfall. |
| A list of loans in one value | Exact, but 16 KiB holds about 450, and accounts are cheap enough to fill it with dust. |
| Buckets by ratio | The bucket on the threshold is wrong by its width. |
| A Fenwick tree over shares per unit of debt | Chosen. Interest and the vault's price move all loans alike, so their order holds. At most 33 values are touched, for any number of loans. |

Credit lines have no such order, but there are at most 64, so each is asked. A pool that lends to everyone
cannot list its borrowers, so it takes one supplier only. The benchmark's loans touch neither the tree nor the list.

## The cost of a sale

At the mark, a short loan's value would fall when it is enforced, by the cost of closing the vault's positions.
The borrower could collect that cost, by resting the bid itself. So the books count a pledge at 97%, and the vault is told
the most that a sale may cost. The 3% is a judgement: a vault 5 times long can sell about 0.5% from the mark.
Its price is that whoever leaves before `Enforce` forgoes up to 3% of the pledge.

That gap would also pay a visitor who came in just before `Enforce`. So would a pledge that was topped up at the vault,
which cannot tell the pool. Refusing supplies until the loan is enforced closes both.

**Wrong guess.** Cutting a short loan's debt to its pledge at the first `Enforce` looked like the plainest way to recognise
a loss. It pays a borrower for enforcing itself in a dip, with an empty book. The price already shows the loss,
so the debt stays until the pledge is gone.

## Dead credit lines

**Wrong guess.** The first plan marked a line at the lesser of its debt and the borrower's equity. But a borrower
controls that number. It could move its margin away, have a friend buy shares cheaply, move it back, and repeat.

| Option | Verdict |
|---|---|
| Forgive what is written off | An honest borrower's bad minute costs suppliers the whole loan. |
| Later repayments go to the pool | Whoever buys in between takes them. |
| Later repayments go to the holders at the write-off | Chosen. Each holder's shares at each default are noted when it next moves. |

A line that could default again would make that list grow without bound, so it closes for good. The write-off is of
the whole line even if equity is just short, which costs suppliers nothing if it is repaid.

## Loans that cannot be valued

**Wrong guess.** At first any such loan stopped all supplies and withdrawals. The audit then locked a pool of 300,000 for the
length of a halt with a loan of 0.08. Now the doubt goes against whoever moves: unasked up to 0.01% of the pool, and
beyond that only for a leaver who names its least amount.

## The benchmark's loan

`cargo run -p kestrel-examples --example cost`, for a borrow or a repayment:

| | Gas | Late gas | Memory |
|---|---|---|---|
| Before | 24,587 | 6,146 | 18,672 bytes |
| After | 27,220 | 4,570 | 21,040 bytes |

It reads and writes the same three values, with the same actions, so its conflicts are the same. Late gas fell because
the interest index is now stored before the first action. With 7,500 loans a second from one pool
(`speed --mix one-lender`), both programs had the same reverts and no reruns. The machine was too busy to compare times.

The dearest valuation that a test makes, with all 64 lines dying at once, takes 5.3 million gas of the 10 million allowed.

## The liquidator

A program cannot read an isolated position's collateral, so the bot tries each position from the largest, and lets the
venue refuse. A new read would save those refusals, but would be a second old. The profit is the change in the bot's
equity, which costs two more actions than reporting 0 did: late gas rose from 1,000 to 2,991 for a healthy holder,
and from 2,082 to 5,293 for a liquidation.

`Backstop` never lost more than `min_profit` allowed, on any of the thin books that its test tries. What it did was commit
after buying nobody out, and pay the loan's rounding for that. Now only a call that takes lots on may lose.
