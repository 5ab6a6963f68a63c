# A panic in the interpreter would stop every replica

Open. No program is known to cause one.

**Found by** reading the code around the interpreter.

**Cause.** On x86-64, `wasmi` 2.0.6 declares each instruction's handler `extern "sysv64"`, with either way of dispatching. A panic cannot unwind through such a function, so the process ends before anything can catch it. Every replica runs the same call, and runs it again at each replay.

| Way | Why not |
|---|---|
| Catch the panic, as for the compiler | Tried. The test below is that attempt |
| Leave the program's own stack from the panic hook | The thread stays marked as being in the hook, so its next panic aborts the process, and the same call can be sent again |
| Carry a copy of `wasmi` with `sysv64-unwind` | It is one word, but in a fork that a published package cannot use |
| Plan in a child process | Calls are parked and resumed on the matching thread, and a suspended run cannot leave its process |

The last three were reasoned, not built. While 0.7.0 was prepared, 2.0.6 was still the newest `wasmi`. [Generated modules](../gas.md) have found no panic.

**Test.** `known_panic_while_the_interpreter_runs_ends_the_process`.
