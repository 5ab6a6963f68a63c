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
| A real drop also takes all earlier blocks | Unseen in the 164 seeds of the two witness scripts. `a_drop_takes_no_confirmed_block_before_or_after_it` catches it |

## Seeds

| Seeds | Failures |
|---|---|
| 61000000..61001000 | Two, both in new checks: candles after a step back, and a restore's padding blocks |
| 62000000..62001500 | None |
| The default ones, on several commits | Two faults of the simulated clients, and [a leader with a tiny cache](bugs/leader-read-its-backlog-from-disk.md) |

The simulator still has no leases, no second restore and no latecomer's amends.

## Clusters that 0.5.0 broke

Six are in `crates/kestrel/tests/saved-cluster/broken-5`, and each opens with every acknowledged order.
A seventh did not. Cancel-alls had split its replicas, the majority had the staged result, and it was upgraded before any checkpoint had passed that block. Its replicas stopped rather than rewrite history. It [opens now](bugs/split-cluster-refused-its-upgrade.md).

## A second reading

Another model that wrote none of them read the simulator's changes from `943f646c` to `9ed03bb1`, the model's from `982133c4`, and the tests below.

| Change | Verdict | Now |
|---|---|---|
| The slow leader's test takes the first 16 of 24 seeds in which its hand-over worked | Stricter in that each run must move exactly once, and none may be excused. Looser in that a hand-over could fail for any reason | A seed may be left out only if a replica drew the narrowest log |
| A restore's padding blocks count as durable | Sound. It needs the founder's log to have every request of the tail, and covers ten blocks | Unchanged |
| The deployer approves no agent before its receipt | Sound. The manual says that an earlier call ends with any key | Unchanged |
| A gap in the backup left `expected.txt` | As strict, since a script must reach it | Unchanged |
| Candles, judging a drop at once, and restores that activate | New checks. Candles are compared only in sum, and no build is rolled back after such a restore | Unchanged |
| A leader keeps its uncommitted entries in memory | Sound, since it logs no request beyond its bound on them. Only a seed tested it | `no_commit_waits_for_a_leader_to_read_a_backlog_that_is_larger_than_its_cache` fails without it |
| The test of five hashes | As strict, but it could hang on an order in doubt | [Mended](bugs/tests-assumed-a-quiet-host.md) |
| The far gateway's lease | Looser. One quote of five had to run, where the script needed all twenty | Twenty must be kept. None may expire between two that the lease kept, unless an answer took over 0.9 s |
| A cancel beats a liquidation | Looser. Only the log's order was tested | `a_cancel_beats_the_liquidation_that_an_earlier_price_of_its_block_sets_off` runs on processes, and fails on 0.5.0 |
| The reference model | No change contradicts the manual. One could not be derived from it: which dead exits a taker dooms beside a held entry | The manual has it |

Nobody else has read the changes in the last column.
