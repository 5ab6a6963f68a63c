# Did the tests get looser after 0.6.0?

A model that wrote none of them read the changes in `55f14f09..bb18ab56` to existing tests, the checkers, the simulator, the scenarios and CI. It built nothing, and ran the scripts below on a build of `7c1753e1`.
It did not read the reference model, the benchmark's measuring code, or tests that are wholly new. Of the unit tests beside the code, it read only some of those whose names have gone.

No limit, timeout or range of seeds had been relaxed, no scenario's file had changed, and CI retries no test.

## What had got looser

| Check | How |
|---|---|
| Generated tests of the last release's rules | Several name `Rules(5)` and the newest rules. Opening rules 7 thus took rules 6 out of them without any edit. Those are the rules of a rolling upgrade |
| The activation of rules 7 after rules 6 | The differential tests with small budgets, extreme fields and every feature began under rules 5. Only a sixth of the simulator's upgrades began under rules 6 |
| The refusal of requests under old rules | The simulator and most fixtures turn it off. One native withdrawal tests the default |
| A client's fall-back to an older protocol | Its tests went with protocol 4, but its code stayed |
| Turns at the end of a history | Updates behind an answer that lacks a turn are never judged, unless the history also gives the stream's end. The simulator, the benchmark and the tests of promises give it |
| Ids that the venue chooses | A replay lets them jump ahead of the model's. The differential tests compare them exactly |
| The record check | Any later end of an account's connection can explain an overtaken request, and not only the last three. Its load avoids restoring a boundary whose calls the backup lacks |
| Two restores with a held order, and an old tag whose id is used again in its request | The first two run only under rules 6. The last now uses two requests |
| Releases before 0.6.0 | CI no longer kills them afresh. It opens their saved folders |

The first two matter most, and the diff did not show them. A search for the number of the release before the last did, so make that search whenever new rules open.
Since the reading, the three differential tests alternate between rules 5 and 6, and half of the simulator's upgrades begin under rules 6. The stories told by `since_5` still skip them, and the other rows stand.

## What only looked looser

- **The rolling upgrade with 0.6.0's clients** excuses that release's alarms about two results for one request. This build's checker judges the same history instead.
  The report cuts its list for each rule apart, so those alarms hide no others. A run with 100 s of load gave 3,789 of them and no others, and the new checker passed its 103,566 answers.
- **Excused runs of the simulator** are counted over the whole range, and the limit is lower than before.
- **Each test of a client has its own venue, with marks that go stale.** The assertions of an empty result that were read do not depend on an earlier test, or on a stale mark.
- **The known bugs** must now fail with their own words, which is stricter.
- **The saved backup of rules 6** was made again with the released build.

## Deleted scripts of known bugs

Five need old rules or releases. The other five were run as they stood at 0.6.0, with protocol 5, and four pass.
A drill's action still runs on a live venue whose gateways have `--local-accounts`. The manual says so, and `signed_action_runs_on_another_venue` shows the same cause.

## What the suites had missed

A script from before 0.6.0 found that a reduce-only order without a position was told as open and then cancelled, although its answer rejected it.
The engine's new test asserted exactly that stream, so only a check of what an HTTP client sees could show it.

## A second reading, of `8ce53072..74462773`

A model that wrote none of them read the later changes to existing tests, checkers and scripts, but not to the reference model. It ran nothing.
No promise of the brief or of the guarantees was given up. The tests of a 900 ms slow block are unchanged.

| Looser test | Old | New | Verdict |
|---|---|---|---|
| `tests/known`: replicas are level | In 30 or 60 s | In 120 s, on a quieter machine | Relaxed for slow machines, against the rule for fault tests. No time is promised |
| `there-and-back.toml`: restarts end | In 45 s | In 80 s | The same, though more load is checked |
| `sealing.rs`: orders wait behind a backlog | 72 or 87 ms | 135 ms | A stated trade. Orders can now wait over a block |
| The same in a flood | 62 ms, or 102 with a distant majority | 62 or 115, from the third window | The delay is stated. Calls went from 2 to 2.5 ms, which the rule does not need |
| The lead stops going round | At most 5 moves in the second half-hour | Deleted | A gap. The growing rest is tested only by itself |
| `elections.rs`: a lagging leader is replaced | In 1.2 s, or 3 s past a hung disk | The test orders the hand-over | The decision is timed, but the whole move is not |
| Placement: a burst moves no leader | 4 s | 2.2 s | Stated |
| Placement: a slow leader goes | At 69 ms against 48 | At 85 | Stated |
| `blocks.rs`: a late executor | Gets whole windows | At 800 ms late, one call in every third | Keeps promise 5. The window's length goes unchecked there |
| The checker: results beyond an action's items | One | Two | Too wide. Only a logon token needs the second |
| The simulator's restore to a time | Never ambiguous | May be | Too wide. It requires no step back, and tries neither choice |
| NautilusTrader's reconnection | Both checks every 5 s | Orders every 1 s, positions every 300 | Follows the corrected manual |
| Three activations from rules 3 over HTTP | Tested | Deleted | Sound. Gateways refuse requests under those rules |

The log's tests are as strict: a log without a term is now expected to be unwitnessed. The tests of held orders, trimming and distant nonces follow stated rules, and the check of turns is stricter.
Four new troubles change what the simulator's seeds draw, but its list of paths that must be reached lost nothing.

After this reading, the limits of the first two rows were put back, and so were the flood's calls of 2 ms. The other gaps stand.

## A third reading, of `3e399c39..f02215bd`

A model that wrote none of them read the changes to tests, checkers and the model's promises. It ran nothing.
No scenario's file, range of seeds or promised time changed, and the checker of histories has only a new comment. These are not as strict as before:

| Test | What can now pass | Verdict |
|---|---|---|
| `giving_way.rs`, two unit tests | A thread that gets 10 to 30% of a core is never relieved. A share of 0.2 moved from one test to its opposite | They follow a changed threshold, and had caught that change. It must stand on its measurements |
| `the_demo_checks_its_own_story` | Any refusal while the leader is killed, even of every order | Too wide. A slow election explains only `NoMajority` |
| Python tests with a bucket that is away | Refused orders and failed reads, for 60 s | Too wide. Killing the bucket's server does not end the resending |
| `IsolatedOrdersHoldMargin` | Any shortfall of a pool whose orders have rested through a price | The old promise was wrong. The new one excuses more than the move's loss, so only the comparison with the model covers those pools. A test shows that it still catches rules 5 |
| Rust's `settle` and `Patient` | A command or request that is wrongly refused at first, or a control that is always in doubt once | Accepted for set-up. They also stay on after a test's own fault, as in a hand-over during a rolling restart |
| Python's `stalls.py` | A spurious 503 in a test without faults, with a warning | Accepted. The chaos record is made without it, and each freeze or crash of a node ends it |
| Python's commands | They may take 120 s instead of 10, also after faults. They and most clients use one gateway | No such time is promised. The tests of failover keep both gateways |

Rust's clients that count refusals go round the resending: the recorded users, the rolling restart's traffic, the traders that go home, and both tests of a lost majority or of overload.

| Test | Why it still catches its fault |
|---|---|
| The paused gateway's peak | The spike's limit of 30 stands. The floor, now half of the mean, only shows that there was traffic |
| A call's wait in an outage | Pausing both followers before the kills ends in the same outage |
| Single looks at a status that became waits | They need the same words, and all three views of a trouble |
| One diverged replica | The wait before it shows that one, and no other may be |
| Unpaid funding | Equal readings must still match the statement, and one statement must have the line |
| The lagging backup, at 6 and 12 s | It still has 6 s after the commit in which to be fooled |
| The frozen leader | It is now frozen for the whole time |
| A gateway that stops | Each order that rests must still have been answered |
| Ageing in 480 s, sockets' 30 s, the SDK's subscriptions, the maker's position | Waits before the same assertions |
| The known bug of a zeroed log, with `--accept-stale` | Its control still needs the words for a torn log |
| The known bug of fast clocks | Twenty orders must run instead of one |
| Two known bugs that were fixed | They assert the right results |
| Messages, alerts, links and the guarantees' names | The same checks, of other or more pages |

Of the ten [older scripts](the-scripts-of-0.6.0.md) whose checks changed, only the differences were read. Each follows a stated change of the product.
Those of a heavy call under rules 2 and of the custody feed no longer reach their first triggers, since old rules take no requests.

### Mended after the third reading

| What | Now |
|---|---|
| The demo | It excuses only `NoMajority` |
| A bucket that is away | Killing its server ends the resending |
| `settle` and `Patient` | The rolling restart's hand-overs after its first kill, the changes of members after a wiped voter, and the cancel after a leader's kill take the first answer. Other tests still resend after their faults |
| `IsolatedOrdersHoldMargin` | A pool may lack only what the swings of its mark and its funding can have cost since it last had no orders. That is a bound: it counts gains too. Seeds 500 to 899 with isolated pools pass |

The reading also found two flaws in the product. A restore kept an account closed although another still owed it money, and a WebSocket walked all its feeds at every message. Both are mended.
