# Did the tests get looser with the fixes of 0.6.0?

A model that wrote none of them read the changes since `943f646c` to the reference model, the checker, the simulator and existing fault tests.

## The reference model

The engine's authors had changed it for rules 6. Each change was derived again from the manual, without the engine's code, and no result differed.
Six rules were missing from the manual, which now has them. The model also called the product's code to collect a restore's amends, and no longer does.

The bound of 100,000 passes could be derived neither from the manual nor from runs of the engine, so the model leaves it out.

Agreement says nothing if both are wrong. So the random tests now also judge eleven promises after each block, and seven of those are shown to break under rules 5.

## What had got looser

| Check | How | Now |
|---|---|---|
| The checker's `Atomic` | It allowed a hidden fill under any rules and any grant | It needs rules 6 and a live grant that covers the fill |
| A proposal's end | It could move in histories that gave no reason | Only back, under rules 6, and with wrong clocks |
| `farewells.rs`, `answers.rs`, `test_feeds.py` | Each covered less or tolerated more | As strict as before |
| The TWAP's costs | The test had lost its late slices | They are back, and [found a bug](bugs/stopped-twap-kept-a-refunds-gas.md) |
| `new_code_that_answers_nothing_keeps_no_supplier_from_the_cash` | Any failure passed | One message does |
| The gateway's stampede | Its sessions were spread over 1,000 accounts, after it failed with 100 | Both run. With 100 it takes 6,735 writes, so that limit is 6,800 where it was 6,500 |

The other changes follow a changed rule and are as strict. So are the tests of `943f646c`, `e7e3617b`, `4b544fd0` and `489d7db3`, which had no second reader.
The first three points of [what stays](review-of-the-tests.md#what-stays) still do. The judge of brackets leaves out those whose ids a wallet lets the venue choose.

## Planted bugs

The simulator now judges a drop of blocks at once, where it used to wait for the next start.

| Bug | Result |
|---|---|
| A checkpoint does not wait for the archive | `HastyCheckpoint` caught it, but only in its 23rd seed |
| A drop ignores peers' digests, or takes every doubtful block | `UnloggedWitness` caught each in its sixth seed |
| A real drop also takes all earlier blocks | **Unseen** in the 164 seeds of the two witness scripts |

## Seeds

| Seeds | Failures |
|---|---|
| 61000000..61001000 | Two, both in new checks: candles after a step back, and a restore's padding blocks |
| 62000000..62001500 | None |
| The default ones, on several commits | Two faults of the simulated clients, and [a leader with a tiny cache](bugs/leader-read-its-backlog-from-disk.md) |

Nobody else has read the corrections of those checks and clients. The simulator still has no leases, no second restore and no latecomer's amends.

## Clusters that 0.5.0 broke

Six are in `crates/kestrel/tests/saved-cluster/broken-5`, and each opens with every acknowledged order.
A seventh did not. Cancel-alls had split its replicas, the majority had the staged result, and it was upgraded before any checkpoint had passed that block. Its replicas stop rather than rewrite history.
