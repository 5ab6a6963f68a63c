# Gas

**Problem.** Gas must be equal on every replica, and a gas must buy about the same time whatever it
is spent on. Otherwise the late cap of 10 million does not mean 10 ms of the matching thread.

This is about rules 1 and 2. [Rules 3](gas-bounds-time.md) chose otherwise.

**Whose meter.** Either rewrite each module to count its own gas, or use `wasmi`'s fuel with our own
price table. Rewriting survives an upgrade of the interpreter, but adds a second compiler pass that
must be right on hostile input. We use fuel, pin `wasmi`, `wasmi_core` and `wasmparser` exactly, and
pin the resulting figures in a test beside `gas::VERSION`. Rewriting was not built. The price is that
upgrading the interpreter is a protocol change.

The interpreter does all the accounting, late gas and grants included, and a program cannot read its
gas. So where a call stops never depends on its limits, and the planner may run it under a smaller one.

**Evenness.** Nanoseconds a gas, on a shared 32-core Xeon under other load, from the `evenness` example
of `kestrel-vm` and the `host_calls` example of `kestrel-program-test`. The second runs on the real
engine with 40,000 makers, and includes the undoing.

| Work | First prices | Now |
|---|---|---|
| Arithmetic, loads, branches, calls | 0.4 to 1.1 | the same |
| Bulk copies and fills | 0.1 to 0.6 | the same |
| Reads of storage, markets and accounts | 0.4 to 0.7 | 0.3 to 0.8 |
| Placing an order | 0.5, at 600 gas | 0.7, at 400 |
| Sweeping a book | **1.8**, at 400 gas a maker | 1.0, at 700 |
| Compiling ordinary or deeply nested code | 0.1 to 0.4 | the same |
| Compiling branches that carry 32 values | **3.6** | refused; 0.4 with one value |

Cheap outliers remain, such as a refused order at 0.1. They overcharge, which harms nobody else.

**Wrong guesses.**

- *Count an action's work by its events.* A fill-or-kill order that fails meets up to 1,000 resting
  orders, undoes them and emits nothing. One call could have sent 16,000 of those for 10 million gas.
  Writing the reference model showed it. Work is now the resting orders met.
- *Fuel is charged as instructions run.* It is charged when a function, loop or `if` is entered, for
  all of it. Printing gas at each host call showed 7,000 gas before a program had done anything. So
  a recursive function with a long tail could pay early on the way down, act at the bottom, and run
  256 tails on the matching thread as early gas: about 60 million instructions for a largest-size
  program. Depth times the largest function is now at most 1 MiB, so about a million for each program.
  The examples can still nest about 50 deep.
- *Compiling validates.* It does, but as it goes, and a fuzzer made the compiler break one of its own
  debug assertions on instructions after a function's end. Code is now validated in full first.

**Left open.** A panic inside `wasmi` on a valid module would stop every replica. A test runs
generated modules. It found no fault in 400,000 seeds, nor in 40,000 with `wasmi`'s debug assertions
on, where the pinned gas figures also held. That is no proof.
