# Holding orders, not requests

## The problem

Rules 4 held a whole request if any order in it would trade, and then its session's later requests too. That had three faults.

- A held order was not live, so [a liquidation passed it by](bugs/held-sale-outlived-its-liquidation.md).
- [Calls lost their place in the queue](bugs/held-requests-reordered-calls.md).
- It was dear. In `peak`, 3% of operations are takers and 36% were held; in `panic`, 17% and 85%. Each held request was cloned, its names
  went into one hash set so that cancels could tell whether they might pass, and its memory was loaded twice.

## The rule

Only an order's matching waits ([the manual](../docs/traders/rules.md#cancels-and-quotes-go-first) has the rule). The order is stored as any live order is, in a level that no
book shows. So cancel-alls, liquidations, dooms and margin needed no code of their own, and requests need no names.

The rule is also meant for an engine that accepts orders by account before it looks at a book. Whether a good-till-cancel order crosses changes nothing
that its account's later operations can see, and an immediate order is held whatever the book. One older rule is still in such an engine's way: a post-only
order that crosses frees its name and margin at once.

## The hard part is the answer

Clients need an order's answer and its fills in one update, and a stream that can be applied in order. A request of a taker and a quote has
one event now and some at the close, and a later cancel of the quote falls between them.

| Option | Verdict |
|---|---|
| Answer on arrival, and tell the fills later | The simplest, but HTTP statuses, resends and the records all read fills from the answer |
| Number the answer at the close | The quote's `Cancelled` would come before its `Placed` |
| That for requests of takers only, and another way for the rest | Two mechanisms, and each reorders the other's fills |
| **Number it on arrival, and let the account's later updates wait** | Chosen. Only output waits |

So a taker's fill can be told before an earlier fill of its account. Two wrong guesses followed.

- I restated only `position`, thinking that `realised` adds up in any order. It does, but a position that the stream showed as flat could then keep
  a cost, which `records statement` would drop, and an opening fill could show a closed profit. Now the fills are booked in the order in which they
  are told, which moves only the split between cost and collateral. Trade numbers within a block are the one thing that is left out of order.
- I told every removal of the account's other orders as an update of its own, since such an order may have been placed after the taker. Then
  `kestrel order` no longer showed the exits that a close removed. They now stay in the answer when nothing of the account comes after the order.

## Smaller choices

| Question | Choice | Why not the other |
|---|---|---|
| Do withdrawals and changes of leverage wait behind a held order? | No | A later order would pass a waiting change of margin mode, and open in the wrong mode. To prevent that, everything must wait again. A withdrawal that comes too early is only rejected |
| A reduce-only order behind the order that opens its position | It is held too, and checked at its turn | Rejecting it would break an entry that is sent with its exit |
| A stop behind a held entry, when the position before it ends first | [It is spared](bugs/stop-went-with-the-position-before-its-own.md) | The new position would have no stop |
| Has a held immediate order a name? | No | Clients reuse one id for such orders, and a cancel would give a taker its place in line and a free way out |
| Does a held order rest under its first id? | No, it takes another at its turn | Queues, dooms and loading all go by ids, and inserting in the middle has no bound on its work |
| A fill-or-kill order that fails at its turn | Its `Placed` becomes `CannotFill` | Nobody has seen the result yet, and clients expect the rejection |
| The digest of fills | A sum | Accounts' updates no longer have one order, and shards could not keep one |

## Figures

`alone SCENARIO --no-calls --seconds 15`, in ms of the matching thread's CPU time. Each is the median of five alternating runs, on a shared EPYC of 32 cores
at a load average of 55 to 100. The markets hold takers except in the last row.

| | `peak`: in all (range); a close | `panic`: in all (range); a close |
|---|---|---|
| Rules 4 | 3,354 (3,080 to 3,414); 7.1 | 6,783 (6,718 to 7,837); 23.6 |
| Holding orders, loaded once | 2,665 (2,512 to 2,777); 5.1 | 5,785 (5,334 to 6,084); 21.4 |
| That, with held levels and neighbours loaded ahead, and a hash map for booking | 2,649 (2,332 to 2,800); 4.8 | 5,583 (5,135 to 5,880); 20.1 |
| Rules 5, without holding | 2,272 (1,974 to 2,494); 1.3 | 4,006 (3,598 to 4,138); 2.5 |

That is 21% and 18% less work. Rules 5 also make 4% and 10% fewer trades here, so some of the gain is work that is not done. The third row's gain is within the noise.

A prototype had promised a third less. It reserved no margin and gave a held order a second answer, so no update waited. In profiles of the real thing, moving waiting
events out and back is about 9% of the thread in `peak`, and storing and removing held orders about 8% in `panic`. `only_takers_are_held_however_many_quotes_go_with_them_or_after_them` counts what is held.

## What did not pay

- **Moving waiting events in bulk, into memory that is loaded ahead:** 9.1% of the thread before, 8.9% after. The stalls seem to be those of the orders'
  own stores, which the next store only waits for.
- **Sending answers ahead of book deltas** was not built. Answers already go to the encoder in slices, before the rest of the close. Working out the deltas is about 1.5% of the thread in `peak` and 4 to 5% in
  `panic`, or 0.3 and 2 ms a block. To gain that, a gateway would have to release a block's answers before it can check the block's digest, or check two digests.
