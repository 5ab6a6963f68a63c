# How a fund learns what it owes

## The problem

A vault was written from the guide, with one more command that called the example lender's `Borrow`. A loan of 5,000 into 20,000 raised its share price from 1.00 to 1.22.
A later deposit of 10,000 was worth 8,566 after the repayment, and the manager kept 428 in fees. `Fund` took its account's equity and cash for its value, and knew of no debt.

## The options

| Option | Why not |
|---|---|
| A hook in which the author states the debts | The author who gets this wrong is the one who has never heard of the hook. |
| Measure the account around every call, and book the difference | Measuring is an action, so gas would be late even in a call to a program that only computes. The difference shows no interest, and does not tell a loan from income. |
| A new standard request, which every lender answers | Deployed lenders would revert on it, and no program can catch a revert. |
| **Know a loan by the lender's own messages, and ask for the debt with its `Shares`** | Chosen. |

The library's `call` notes the callee if the input has the shape of `Borrow`, `Repay` or `BorrowOrRepay`, and the output that of their answer. `Fund::open` asks each noted lender, so interest and write-offs count as the lender counts them.
The first asking happens in the borrowing call. So a lender that cannot answer refuses the loan, where it would otherwise have broken every later call.

## What followed from it

- The cap on leverage and the loss budget go by the value net of debts. Otherwise a manager could borrow its way past both: 601 lots passed a cap of 600.
- Whether the account is short of margin still goes by its gross equity, as the exchange does.
- Supplying a lender is the same fault the other way round: 50,000 of 200,000 vanished from the price. Counting it was rejected, since no redemption can be paid from it. So a fund may grant spending only to repay, and `call_off_books` is for real expenses.
- A paused lender gives no debt. Using the last known one would miss the interest since, so nobody comes or goes until the pause ends.
- That lock was new, and the venue did not know of it: an upgrade took effect while no holder could leave. Under rules 7 the delay reads the fund's list of lenders, and waits for them. Letting holders leave on the last known debt was rejected, since those who stay would pay the interest.
- A paused lender's debt first counted as nothing, so 9,000 with a loan of 8,000 were shown as 17,000. The debt after the last loan or repayment now stands in, and no money moves on it.

## A wrong guess

Reading the list of lenders seemed free. But a planner that has stopped guessing parks a call at its first `Get`, so the example vault's calls would then need the interpreter. Reading the list at the boundary would miss a first loan in the same slow block.
The example vault never borrows, and says so with `Fund::open_without_loans`. A copy of it that does borrow aborts with a message.

## Limits

A loan from a lender with other messages first looked like a gift, and is [now refused](bugs/strange-loan-counted-as-a-gain.md). Holders can [now leave](bugs/paused-lender-locked-holders-in.md) while a lender is paused. A vault that is deployed keeps its code until it is upgraded, and its `migrate` must then call `loans::count` for a loan that is open.
