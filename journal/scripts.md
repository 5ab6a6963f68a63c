# How a script is encoded and run

**Problem.** Waking a parked program on the matching thread took about half of a slow block's window: its
interpreter, stack and memory were all in another core's cache, and each host call suspended it again. Predicting
a call's tail failed in a prototype, since 54 to 100% of redemptions and rebalances left the predicted path. So a
program now says how its call ends. [Another entry](deferred-values.md) is about the library that builds that.

## The format

Only the choices in bold were built.

| Question | Options | Why |
|---|---|---|
| Actions | An instruction for each, or **one that makes any host call** | Rights, limits, prices and replies are then written once, a new host call needs no new instruction, and neither the engine nor the model knows whether a program or its script is asking |
| Operands | Registers, or **offsets into one memory** | Replies and stored values are laid out with 128-bit fields, which are then operands as they lie. Constants need no instruction |
| When it is made | Once, at deployment, with arguments, or **by each call** | A call can leave out what it knows early, and there is no new state. It costs early gas: 7 µs more for a deposit |
| A rare path | Branches alone; a second copy of the rule after a failed guard; running the call again; or **undoing only the script and waking the program** | Branches cannot loop, and running again would put all the early computing on the matching thread. The library runs the same closure once more |

Undoing a script needs a mark in the middle of a call. The differential tests at once found that the block's mark
counted only the events of calls that had ended, so that a retry also dropped what its program had done before.
The simulator catches a script that is not undone in 8 of 40 seeds.

## Making it quick

Figures are milliseconds of the matching thread in a block of the `speed` example, from `perf`, on a shared 32-core
EPYC under heavy load.

We expected the instructions to be the cost. It was fetching them: a redemption's script has 344 instructions and
10 KB of memory, nearly all of it zeroes that await results.

| Change | Before | After |
|---|---|---|
| Equal scripts share their steps, and the memory waits without its zeroes (`hot`: running and fetching scripts) | 6.9 | 5.0 |
| Written values come from a chunk, and not from memory that another thread freed (`real`: the allocator) | 4.2 | 2.6 |

For programs without scripts, `MulDiv` no longer suspends, and skips 256 bits where 128 do: a wide one takes 0.30 ns a
gas and not 0.78. With keys that need no allocation, a deposit's tail fell from 3.2 to 2.7 µs. A library that divided faster still (0.22) was dropped,
because its comparisons with `i128` broke type inference in any crate that depends on ours, and so in users' programs.

**Not built.** Other host calls still suspend. Answering them inside the interpreter would lend it the engine through
a raw pointer, and by the profile would save at most 6 of 90 ms, only for programs without scripts. Reusing instances
could save 2% of planning, three quarters of which is the load's own computing.
