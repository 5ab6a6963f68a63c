# The Python package

**Problem.** Outside Rust, the native protocol had only a hand-written example. In a trial as a new user it could not reconnect, and failed on the first mass quote with `cannot read event 22`.
A back office had to start a process for each deposit, at 0.2 s each. The aim was one package on the Rust client, at 50,000 operations a second in batches.

## The design

Only the chosen options were built, so the others lost on argument and not on numbers.

| Question | Option | Why not, or why |
|---|---|---|
| How values cross | A `pyo3` class for each type | The fastest, but every new operation, query and event needs binding code |
| | `pythonize` | Its source shows that it reads a `bool` by truth, so `"false"` would be true. It also needs the GIL for all of its work |
| | **JSON, by the types' own `serde` forms** | New variants need no code, and answers are written on the client's threads. `serde_ignored` refuses unknown fields, since `{"cancel_all": {"markt": 1}}` would cancel everything |
| Where decimals are made | In the serializer | Ticks and lots are transparent to `serde`, so it could only guess from fields' names |
| | **In Python, for the common events** | It uses the venue's own `Scale`, which never rounds. Other events stay raw |
| Waking `asyncio` | Rust's threads call the loop | They would take the GIL, so a busy Python would delay leases, and an exiting one could be called |
| | **A socket that the loop watches** | One byte wakes it for all the tasks that finish together |
| Two clients | Write each method twice, or run a hidden loop | That is two copies, or a change of thread for each request |
| | **One coroutine for each method** | In the blocking client it never suspends. It waits in turns of 50 ms, so Ctrl-C works |
| Threads | **A runtime for each client** | `close` ends all its tasks at once, and a forked process can make its own |

A doubt is not an end. The task goes on waiting, and the exception carries it, so the true answer can be had without a second order. One case was easy to get wrong: an answer can name a market that was listed
after the logon. If reading the markets then fails, the error must not look like a refusal, so it is a doubt too.

The custody feed's checks of cursors and references were in the command. They moved into the client, so both use one copy. The check of the total stayed, since most of it is advice about venues from before rules 3.

The old example stays as `tests/compat/wire_client.py`. It shares no code with Kestrel, so it tests the manual's bytes, and two other tests use it to act as a raw client.

## Speed

`scripts/time_python_client.py` places and cancels, with 80% of the orders in one market, and checks each result. These are three runs on a 32-core AMD EPYC with the `trial` profile. The host kept its cores
waiting for 16, 32 and 80 s in all, in runs of 40 s.

| Batch | Blocking, thousands a second | `asyncio` | CPU for each operation, all threads |
|---|---|---|---|
| 1 | 15.6, 15.3, 12.5 | 15.8, 16.6, 13.9 | 89 to 100 µs |
| 10 | 47.8, 46.8, 36.6 | 47.4, 47.3, 40.5 | 28 to 31 µs |
| 100 | 75.2, 59.9, 60.3 | 64.2, 61.6, 60.2 | 14 to 18 µs |
| 1,000 | 61.9, 53.8, 49.1 | 47.4, 52.4, 54.4 | 16 to 21 µs |

Batches of 100 meet the aim in every run. Batches of 1,000 missed it in two of six, and batches of 10 in all. I had expected the largest batches to be the fastest. The likely cause is Python's cycle collector, which meets
thousands of live containers for each answer. With its threshold raised from 700 to 50,000, four of six pairs were cheaper, but on a machine so loaded that this proves nothing.

These are the steps of one operation in a batch of 1,000, in microseconds of the calling thread, on that loaded machine. Steps that did not change moved by up to a third between the two runs.

| Step | At first | Now | What changed |
|---|---|---|---|
| Choose a client id | 1.31 | 0.07 | A counter from a random start, in place of the kernel's random numbers. A fork starts a new one |
| The rest of making the order | 1.4 | 0.9 | |
| Names and decimals to ticks and lots | 1.6 | 1.1 | |
| Write JSON | 1.3 | 1.3 | |
| Read it in Rust, and hand it over | 2.2 | 2.4 | |
| Read the answer's JSON | 3.1 | 2.0 | |
| Make the results | 5.1 | 4.4 | A cache of `Decimal`s, whose gain is within the noise |

Reading answers is half of the cost. The next step is to make results only when they are looked at, or to make the commonest in Rust. Neither was tried. A request by itself costs the caller about 25 µs.

## The cost in CI

Maturin builds one package, so Cargo chooses other features for the dependencies than it does for the workspace. I expected the tests' build to be reused, but nearly all of it was built again.

| The wheel's build | Processor time, on a loaded machine |
|---|---|
| In the tests' folder, where dependencies are optimised | 475 s |
| Unoptimised, from nothing | 258 s |

CI does the second, in the lints' folder, whose dependencies have the same settings. The tests take 52 s more. The crate has no Rust tests, and with `extension-module` and `PYO3_NO_PYTHON` no build of the workspace looks for Python.
