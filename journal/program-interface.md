# The interface between programs and the venue

**Problem.** Whatever a call does after its first action runs on the matching thread. With programs
hammering one market, that is about 11,000 resumed calls in one window, and a profile put resuming at
44% of settling.

**Shape.** One imported function, which always suspends the program and yields a typed host call. The
slow lane and the reference model are then two independent drivers of one interpreter, and parking
needs no special case. A suspension and resume costs about 200 ns.

Orders, fills and accounts cross as fixed layouts that a program reads in place, because 200 orders
and their fills would otherwise be decoded by interpreted code, as late gas. A 200-order rebalance
spends 3 µs in the program and the interpreter after its first action. Inputs and stored values use
Borsh, which authors can derive. A variable-length encoding of orders was not built.

**Shortening the tail.** Time from the first action to the end, with a driver that does almost
nothing: `cargo run --release -p kestrel-examples --example cost`, on a shared 32-core Xeon under other
load. *Cold* is with 15,000 calls parked.

| | Loan, warm | Loan, cold | Deposit, warm | Deposit, cold |
|---|---|---|---|---|
| First version (5f6baf0) | 2.1 µs | 3.1 µs | 4.2 µs | 6.6 µs |
| After (4011f3e) | 1.1 µs | 2.7 to 3.0 µs | 2.2 µs | 3.8 to 4.0 µs |

Three changes made that, and were measured only together:

- Wide multiply-divide moved from interpreted code into the host.
- The vault keeps its share count and queue ends in one value, and no longer emits an event that its
  output repeats.
- A call is atomic, so the order of its steps is free. The lender stores the new debt *before* it
  checks margin and pays, which moves that work out of the window.

**Wrong guess.** Halving the instructions was expected to halve the cost. For a loan it barely moved the
cold figure: about 2 µs of each resume is cache misses on the call's store, stack and memory, whatever
it then does. Beyond this point only not parking helps, which is the planner's guessing.

**Safe by default.** A read of an account has a different type from a current account, and the library's
share price asks for the current one itself. Virtual shares alone still lose a small deposit after a
large enough gift, so it also reverts when rounding would cost more than a millionth.

**What a lender can enforce.** A loan paid into margin can be withdrawn a block later, and no program may
take from an account without its grant. A margin check is therefore only a credit line. Cash collateral
in the same currency would make the loan pointless. So the enforceable collateral is vault shares,
under a lien that the vault keeps, since without re-entry a transfer could not notify the lender.

**What a bot needs capital for.** Nothing, it turned out: a liquidation closes into the book and pays the
fee. The bot that borrows, quotes, liquidates and closes only adds something when the book is below the
holder's bankruptcy price, and then it loses the difference: 101 atoms in its test. It is a backstop
for a venue to run, so its least profit may be negative.
