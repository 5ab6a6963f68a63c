# Making gas bound time

**Problem.** A loop that pushed 3,000 locals, opened a block and dropped them again ran at 17,000 to
34,500 ns a gas, and one call of it stopped a cluster. The interpreter copies such operands, and our
table priced them at nothing. [The first prices](gas.md) had been checked against fifteen small loops,
all of which a processor predicts perfectly.

So we wrote a search (`kestrel-vm`'s `worst` example). It draws bodies from 46 pieces of code, varies
their mix, length and nesting, and keeps the slowest for their gas. Figures are nanoseconds a gas, in
CPU time on a shared 32-core EPYC under heavy load.

| Module | Rules 2 | Rules 3 | Cause |
|---|---|---|---|
| Copies of pending locals | 17,000 | 0.2 | Free steps |
| Chasing pointers through 2 MiB | 11 | 1.9 | Each load waits for the third cache |
| Starting with 4,000 exports | 10 | 0.9 | Each start files their names |
| Deploying 4,000 functions of 1,024 locals | refused | 0.6 | Few bytes declare much: 9.4 when priced by size |
| A store across two pages | 9 | 1.9 | |
| 50,000 random steps in a row | 4.3 | 1.1 | The processor misses the jump after every step |
| 200 loops of 240 random steps, 20 rounds each | 3.8 | 1.4 | It learns each loop slowly |

The last two matter most: nothing about them is odd, and no table of prices for single instructions can
be right both for them and for a hash loop, which takes a sixth of that for each step.

## Whose meter

| Option | Result |
|---|---|
| The interpreter's table, with `local.get` at 1 | Only reasoned. It leaves 4 to 11. Raising all prices to cover that makes computing four times dearer, and functions still pay for code that they skip |
| Rewriting, with a counter in a global | Only reasoned. It needs nothing of the interpreter, but each charge is four or five steps, and needs a new global and a way to trap |
| **Rewriting, with the interpreter's counter** | Built. Every instruction is free but `nop`, and an inserted `loop nop … end` is a charge of one step |

Our own pass now decides the prices, so it can see context: whether an operand must be copied, and
whether a loop is short enough to be predicted. What still depends on the interpreter is small: 1 for each
charge, the size part of bulk instructions and of a frame's locals, and the depth at which a stack is full.

A charge in every basic block would slow settling. So one charge pays for the dearest path to the next,
and a new one is placed only where 256 gas are owed. With 48, 128 and 400 the vault's rebalance used 256,000,
259,000 and 243,000 gas at the first prices, and we could not tell their times apart. Before its first action it took
29.8 µs against 29.5 unrewritten, and after it 6.9 against 6.9. Compiling takes 1.8 times as long.

## What ordinary programs pay

A step now costs 4 where it cost 1, but skipped code is free, and compiled Rust skips most of a function.
Over the 4,768 calls of the vault's and the lender's tests, gas is 0.85 of what it was at the median, and 0.78 to 1.13 for eight
in ten. Late gas is 1.4 times what it was, since work after an action used to be paid for before it.
Long loops that make calls or use much memory pay more: decoding and checking 2,000 orders 1.4 times, a
rebalance 1.3. The load test's arithmetic pays 1.2 times.

**Wrong guesses.**

- *A short loop is predicted after two rounds.* 200 different loops of ten rounds each gave 2.3, and loops
  of 200 equal steps 2.7 however long they ran. Entering now pays for eight rounds, and only 24 steps get the lowest price.
- *A random branch spoils prediction for the rest of its loop.* It does not (1.1), so tight loops may branch and nest.
- *A store is buffered, so it is cheap.* The search had only stores that a load followed. One alone across two pages gave 3.7.

## The stack

Each step of the interpreter ends by calling the next, and relies on the optimiser to make that a jump.
With LTO off, one did not, and a loop overflowed a planner's stack. Its `portable-dispatch` feature cannot
overflow, but it computes 3.3 times as slowly, and a rebalance takes 1.6 times as long after its first action. Instead programs run on a
stack of their own, 256 MiB of address space for each thread, and the interpreter returns to us every 65,536 gas. With no
optimisation at all, a frame is about 500 bytes, an eighth of what that allows. CI runs every piece in such a build.
Under rules 1 and 2 steps can be free, so there the pause comes 16 times as often, and a loop like the
first could still overflow in that one build.

## Host calls

An account's stake in a market stayed in its list for good once it had placed an order there, and
`CurrentAccount` walked them all at 17 to 20 ns a gas. Empty stakes are not part of the state, so they cannot be
charged for; now they leave the list, with some slack so that a maker that cancels and quotes again
does not pay for it. That exposed a refund of levies that depended on empty stakes, and so on restarts.

The `large_accounts` example found more walks that nothing paid for: stakes with only a stop, refusals, and
cancel-alls. Each is now charged by the stakes that the account holds. A private account's count would show in the
gas, so for `Liquidate` it is rounded down to 64s. The first `CurrentTotals` of an account took 4.4, mostly to build a cache,
which now waits for the second.

## Error numbers

New variants of `Revert` would have been cleaner, but clients of both releases could not decode their own
receipts. So the number leads the old variants' text, and all the words are ours.

**Left open.** The bound is measured, on one kind of processor, and not proved. An account's margin is added up anew at
its first use after prices move, which a take, an order or `RequireMargin` does not pay for: 2.9 with 250 halted positions,
and more with more. After a restart or an
activation, the first call of each program compiles it again for no gas.
