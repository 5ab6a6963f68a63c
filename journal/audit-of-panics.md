# What input can reach a panic

## The problem

Overflow checks are on, and a panic ends the process. Every replica replays the same log, so one reachable panic stops the venue for good. Four requests once did that on the order path, which was then audited. This is the audit of the rest of the engine, under rules 4 to 6.

It was done by reading, and found no panic that a customer or a program can reach. The tables give the bound that each part rests on, so that a change to one can be checked.

## The exchange

A lot is worth under 2⁴⁷ atoms, a stake has under 2⁴⁶ lots, a rate is under 2²⁰, and a movement of money under 2⁸⁰.

| Place | Why it holds |
|---|---|
| Margins, haircuts and bounds on them | A value times a rate is under 2¹¹³, and a sum over 2¹² markets is taken after the division. Drift saturates, and a level's share is cut to 16 times the value before it is shifted |
| Cushions | They divide by a pool's margin, which includes the position being closed, and is rounded up from a rate of at least a millionth |
| The waterfall's steps | A match never takes more than it was given, so no remainder is negative. A step is excused at most once |
| `positions sum to zero` | Each fill books both sides. A takeover is cut to the fund's room |
| Funding | The hourly rate is at most 0.5%, so an hour adds under 2⁶⁰ to the index. Times a stake that is 2¹⁰⁶, and each round of the ledger starts it anew |
| Shares of debt | The base is zero only if the amount is, or on the path that caps a credit. A withdrawal is at most the money held, so its share is at most the debt and all credits |
| Withdrawals, transfers and isolated margin | The amount is range-checked first. Signed ones use `saturating_abs` |
| Loss limits | A limit is cut to ±2¹²⁰, and scaled in big integers by a ratio of at most 1 |
| `Unwind` | The interpreter checks every field. It divides by the part less the arrears only for a part that is smaller than the one asked, and larger than the arrears. Two attempts have half the steps each |
| A ladder's ids | The first leaves room for 500, and one is skipped only for a level that needs none |

## Programs

| Place | Why it holds |
|---|---|
| Host calls' arguments | Spans go through `get`. Amounts are 1 to 2⁹⁶, counters use checked sums, and unknown accounts and markets give none or a refusal, also in planners' hints |
| Scripts | Each operand is checked when the script is handed over, and the memory has room past any 16-bit offset. Arithmetic is checked |
| A frame without its program | Only a script runs there. If that runs off its end, the call is run again |
| Fees | Gas is at most 2²⁸, and the queue's bounds keep the price under 2¹⁰. Used gas is within both limits, and an overrun is cut to the limit, so an escrow covers its fee |
| Narrow counters of a block | Gas pays for each byte written and each event, and the number of calls is bounded |
| Memory | A reservation is at most 2⁴⁰ bytes, and a limit includes the reservation that is taken off it. Use saturates |
| Upgrades | A stage, an upgrade, its announcer and its count are removed together. An upgrade's call leaves the queue only in the seal that ends it |
| Wake-ups and grants | Times are compared with the clock plus a constant, and never added to |

## The machine

Sessions' ids, sequence numbers, expiries and agents' ends can be any 64 bits. They are only compared, or used in saturating sums. Leases and protections are range-checked before they are added to the time. The assertions on entries depend on the leader, and on no request.

## From rules 5 to rules 6

| What rules 5 allowed | What rules 6 do with it |
|---|---|
| A family over a cap, or a sub-account with over 10,000 orders without margin | They only compare, and refuse more |
| A family over its share of the queue or of upgrades | They count both anew at the activation, and at each load |
| Memory and wake-ups under sub-accounts | They move them. Only what passed a free share moves, and a reservation that moves too had paid for that |
| Grants, upgrades and calls whose key is unknown | They end with any key that could have made them |

## The check

Reading misses things, so `any_field_at_the_edge_of_its_range` puts edge values into any field of random histories' operations and host calls. It compares three engines with the model, and activates rules 6 midway in a third of the histories.
Seeds 0 to 2,999 had no panic and no difference. Seeds 99 and 583 showed two false alarms in the judge of brackets, which are mended.

## Not covered

The frozen rules 1 to 3, restores, the compiler of programs, whose panics are caught, [the interpreter](bugs/panic-in-the-interpreter-stops-all.md), and the gateways.
The operator's amounts are bounded one by one and not in sum. About 170,000 deposits of the largest size into a venue that has debt and holds nothing could overflow the sum of their credits.
