# Loans that do not wait for a price

## The problem

Only the load generator's loans on open credit were fast. A loan against vault shares asks the vault for a price, which is
an action. So both programs waited, and the rest of the loan was interpreted on the matching thread: 36 host calls,
most of them for the ladder of loans.

The figures are CPU time of the matching thread in the `alone` example, on a shared EPYC with a load average of 70 to 110.
They are high, and vary by a third. The first table has 6,000 secured loans of five sizes a block and little else, in two runs of six
blocks each, or one for the last row.

| Each on top of the last | ms a block | First block |
|---|---|---|
| The programs of 0.3.0, under rules 3 | 327 to 488 | 436, 480 |
| `Defer`, and a ladder of four tallies | 141 to 191 | 169, 189 |
| Planners read another program's map entries | 20 to 42 | 155, 156 |
| The constructor meets the vault | 23 to 29 | 101 |

The rest of that first block was one more value that all first loans wrote, the last page to list. The lender now asks
whether an account exists instead. Planning took about 65 µs a loan afterwards, against 43.

With all of it, `secured-loans` at a tenth of its orders, in three alternating runs of four blocks:

| ms a block | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `secured-loans`, with the programs of 0.3.0 under rules 3 | 438 to 630 | 333 to 430 | 325 to 480 |
| `secured-loans` | 53 to 90 | 45 to 53 | 54 to 83 |
| `peak` | 41 to 72 | 41 to 62 | 44 to 80 |

## Other designs

An earlier prototype measured these, as a share of a secured loan's 47 µs. None was built again.

| Design | Time |
|---|---|
| A cheaper interpreter: host calls answered in place, pooled callees and prefetching, with all other tuning | 0.40 |
| Late code on eight other cores | 0.39 to 0.53, but 1.2 on one hot vault |
| No new rule: the lender acts first, and its script calls the vault last | 0.25 |
| A deferred script | 0.17, and about 0.1 with the rest |

## When a deferred script runs

**Wrong guess.** The prototype ran it when the whole call ended. But the borrower may be a program, and it runs in between.
It could borrow the pool against one atom of shares, have its own loan enforced and so written off, and only then pledge enough
to pass the check. Reading the pledge again does not help. So a script runs when the *caller* of its program ends: nobody else
ever sees the lender's books unchecked. For a person who borrows, that is the same moment.

For the same reason it has no grant. A callee could otherwise take from its caller after that one's last look.

The model shares the interpreter, so it cannot judge this order. `program-test/tests/deferring.rs` works it out for random trees of calls.
Two planted bugs failed it, at seeds 0 and 8: a retry that keeps what was deferred, and running all at the call's end.

## The ladder

A Fenwick tree reads and writes up to 33 values a loan, and its top is one value for all loans. Additions need no read.

| Tree (reasoned) | Additions | Reads of a valuation |
|---|---|---|
| Fenwick | 16 on average | 33 |
| 16 ways | 8 | 60 on average |
| 256 ways, built | 4 | Up to 1,020. None while the vault is above where any loan was short |

Each loan has a ratio of its own, so emptied nodes would have piled up for good. Hence `Tally`. `Add` itself does not
delete, since a deployed program may count on its value being there.

## Scripts that size an order, and survive a refusal

Sizing needed no new rule: an order is bytes in the script's memory, and a batch of length zero sends nothing. A refused
order needed only `Trade` to honour the flag that other actions have, and to count.

## Leaner scripts

A deposit took 20,100 instructions on the matching thread, by callgrind, of which stepping through its script was 4,600.
Not setting the loss limit again took that to 17,700. Folding constants and trimming branches might save a quarter of the
steps, which is 6% (reasoned), and was left.

Beside 249 halted markets, a look at an account walked its positions up to three times. The appraiser now keeps each position's doubt.
In one run of `large_accounts`, an account's totals then took 1.4 ns a gas, with or without the halts.
`RequireMargin` still took 2.7 and 4.9 in two runs, at load averages of 110 and 250. It walks a cold account twice and pays for neither walk.
Charging by the account's stakes would cure that, but planners guess its reply, and would have to know that number too. It is left.
