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

## A third reading

A third model that wrote none of them read these changes from `9ed03bb1` to `da70e328`.

| Change | Verdict | Now |
|---|---|---|
| The checker lets an answer's trades begin anew at a replace | Looser than the rule. It excused any replace, any order's fills after it, and any rules. No planted fault tested it | Only the fills of an order that was just made smaller are excused, under rules 6. `the_trades_of_an_answer_rise_unless_a_smaller_order_kept_its_turn_under_rules_6` failed before |
| Three tests of rolled-back folders lose their records too | Sound. They assert what they did, and other tests require that images wait if the records are kept | Unchanged |
| Catching up takes 16 s where it took 21 | Stricter, and still exact | Unchanged |
| Tests wait until a paused process has stopped | Stricter, since the outage has then really begun | Unchanged |
| `frozen` waits for the venue afterwards | Sound. The search for dead makers' quotes gives short leases that much longer to end, but the machine's tests have the exact time | Unchanged |
| Tests of restores send again after a passing refusal | Stricter. Only an ended session or `NoKey` now counts as a revoked key, where any error did | Unchanged |
| The test of five hashes may leave an order in doubt | Sound. The client must have lost its connection, its next order must be refused, and the audit judges both | Unchanged |
| The bucket's copy leaves out `_recent-1` | As strict, since only its Parquet files are read | Unchanged |
| The record check's corrections for rules 6 | Each follows the manual. A reversal's sums are only bounded until its last line, since the feed omits what is collected between. A wake-up may hide takers' fills, but another rule holds each such order to its grant | It failed on a run without faults, because it knew neither kept turns nor delays that wait. It has both now |
| The insurance fund pays for withdrawn fees that a restore lacks | Sound, and in the manual. With an empty fund, customers' withdrawals share the lack until the operator returns the sum that `restore` names | Unchanged |

### The model

No change gives another result than the manual. Four rules were missing from it, and are there now: that a `Modify` loses its turn, the order of netting, a lease's extra operation, and when a ceiling is lifted.
Two sentences on what needs a running lease were wrong. The model had called the product's code to amend ceilings, and no longer does. It still uses the product's code to lay named settings over old ones.

Counters in the model then showed which of its new branches the histories reach.

| Branch | Times | Now |
|---|---|---|
| A kept turn; a `Modify` that loses one; a wallet that has moved | 1,904; 278; 68 | |
| The fund pays for fees; a circle of customers; a reversal's rest under a cap | 327; 17; 306 | |
| An expired vote that still counts; a restricted user's wait; its waiver | 208; 3; 2 | |
| A ceiling is lifted | No history sent that | 32 times |
| The allowance of sessions ahead; a lease's extra operation; a debtor that gains by a call; a further reversal after a restore; an upgrade that waits for margin or a cap | Never | `differential/corners.rs` has a history for each, and the engine agreed |

### The fixes after those

The same model read what others had changed in existing tests and checkers from `224352d2` to `1011ba4c`. Nobody else had changed the reference model.

| Change | Verdict |
|---|---|
| Marks last an hour in the tests of clients | Sound, but only the fault test and one new test still run with the default 5 s |
| [Their races](bugs/client-tests-had-races.md), and the browser's | Each asserts the result that it did. A few now wait for it, and some fixed times are longer |
| A lease in doubt, and `kill.sh`, make their setup again if they missed it | Sound. No result is judged twice, and none without its setup. `scripts/upgrade/run` has no bound on those repeats |
| A long call's known issue counts a lost connection as a wait | Sound, since a run that breaks early no longer passes |
| The feeder's tests give prices a time, or move them | They follow the manual's new rule. Those of restarts and of exchanges are stricter |
| A restore that cannot print its list fails; a release waits for a silent replica; old images wait after a restart; a fence stops `--trust-disk`; a store is taken over only with most addresses | Each follows a changed rule, and is stricter |
| Tests damage a log's written part | Stricter, since a flip could miss it |
| The shrinker keeps the kind of difference | It judges nothing |
| The record check knows kept turns and delays that wait | Stricter. It also compares what is left of a delay |
| It corrects five misreadings | Three only change the order of its replay, and follow the manual: a halted market has no liquidation, a held order is not in the book, and a freeze counts from its fill. Two are a little looser than the manual. After a restore a master may pay its sub-account any transfer that this got, with or without a circle. The fund's income counts other markets' later gains in that block |
| Its load skips a backup that lacks its boundary's calls | That skip never fired, since it read the wrong output, and it is gone. The checker cannot judge a restore of such a backup |

Another reader suspected that the tighter checker could alarm falsely. It could, as it had before kept turns: it held an answer's trades against the whole block's, and a market may stop holding in mid-block.
`an_answer_may_have_several_trades_that_came_before_a_held_orders` shows that. Nobody else has read the new histories.

### After the last fixes

Another model ran the record check on `a3223eb7`: 79,000 requests and 87 faults in three runs, with four restores. It found no fault of the venue, but the checker alarmed falsely in two of the runs.

| Alarm | Cause | Now |
|---|---|---|
| A lease's held orders were not pulled | The checker armed a lease again for quotes that were rejected as expired. The engine and the model do not | Mended. Both forgeries of that rule are still caught |
| One reduce-only order was shrunk | It was held behind a fill-or-kill entry, as the manual says. A replace hid that from `has_held_entry` | Not mended. The run passes with that order marked as held |

It also read the latest changes to checks, and found these looser than the manual or than before. They stand.

| Check | What passes wrongly |
|---|---|
| The simulator's order of trades | Held orders that are matched out of turn across answers, in any block that may hold takers |
| The record check's excuse for a circle of debts | It needs no circle |
| Its rule against closing on a halted mark | Deleveraging |
| `long_call_holds_up_matching` | Time that is spent on refused orders |
| `kill.sh` | A queue that empties in the 0.3 s before the kill |
