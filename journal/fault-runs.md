# What random faults under peak load found

The simulator and the small process tests were clean long before these runs. All faults below but the
overflow needed size: tens of thousands of connections, or one very busy maker. Each was a client that stopped
getting its results.

## Busy makers never caught up

In 80 s of faults on one machine, the 10,000 busiest makers were away for 0.4 s. Acknowledgements
then climbed from 150,000 to 260,000 a second and stayed there, and the busiest makers' answers came
44 s after the load had stopped. Answers waited behind a stream that resumed from the archive, barely
as fast as it grew. Gateways now resume from their memory of recent blocks.

## One connection of 40,000 went quiet

In the first ten minutes on separate machines, one account got no update for the last 170 s, while
its requests went on running. The checker saw it only at the end, as a stream that was 361 updates
short. Two gateways were at their limit of open files then, because clients do not move back to a
gateway that has restarted.

**The cause was not found.** One candidate is a history query that was always retried on the same
replica, and another a client waiting inside a frame. Queries now move on to other replicas, a
gateway drops a connection that has waited for 10 to 20 s without progress, and the load generator
counts only whole messages as a sign of life. With the same faults, the next run had no violation and
no gateway dropped anyone as stuck. One clean run says little about a fault that hit once.

A second search did not find it either, but narrowed it:

| Suspect | Finding |
|---|---|
| One archive failed that stream's history again and again | Unlikely. The stall outlasted the archive's 105 s, after which any archive answers `TooOld` and the client is told |
| A read of history was lost in the gateway | With the watchdog taken out, 10,000 seeds of the gateway's own test and 12,000 of the simulator left no stream behind |
| TLS held bytes back under edge-triggered polling | By `rustls`' source, a flush that leaves bytes says so, and every later update writes again |
| The client never dialled the gateway that had room | True of the load generator with three or five gateways, where its steps cycled through only some. They are random now. That run had four, which the cycle covered |

The run also used BBR, which was later seen to stall connections on those machines for up to 12 s.

## A stall that looked like lost history

In the first twenty minutes on one machine, thousands of clients were told that their cursors were
older than the archive, soon after a replica had been wiped. They should have been away for 14 s, and the
archive held 105 s.

The wrong guess was the archive: a half-rebuilt replica, or a missing file taken for retention. Two
numbers pointed elsewhere. The clients that were not faulted lost a ninth of their flow, and there
were nine load threads. And requests were being sent up to 109 s late.

The busiest maker had come back with 360,000 requests. The gateway admitted the first and refused the
rest, and the refusals overtook the answers. The client library removed each from the middle of a
queue, which is quadratic. Its thread stalled for minutes, so the other clients on it really had been
away for too long. The queue is now a tree:

| | Queue | Tree |
|---|---|---|
| Latest send, with 5 of 20 makers away for 13.6 s at 100,000 operations/s | 30.3 s, in a 32 s run with an outage too | 1.6 s, in a 20 s run |
| Latest send, in the part of the peak run where the stall began | 109 s, over the whole run | 0.4 s |

That first run, at 7c814f6, broke the rules Durable, Conservation and CallOrder for the stalled clients.
With the fix, the same scenario and seed ran its whole twenty minutes without a violation (257d6ba).

It also showed how short 1 GiB of archive is at peak load: a client that is away for two minutes cannot
resume. The default is now half the volume. It stops at 64 GiB, because a rebuild fetches all of it before
the replica votes, and a search for an old cursor reads one index for each 32 MiB.

## A resumption that never ended

The first peak run with HTTP clients beside the load shared its machine with builds. For 400 s it was clean.
Then all five replicas were killed, and took 17 s to serve again where they had taken 5. Afterwards
5,000 to 60,000 of 300,000 operations a second were acknowledged in time, and hardly any refused. The replicas were
level and agreed. The librarians stayed at a full core each, even half a minute after the load had stopped.
Cursors then passed the archive's retention, and the run ended with 10.8 million operations unanswered and
397,000 violations. Nothing false was said, but clients lost fills that they had been promised.

Four things combined:

1. A leader closes blocks while it is still loading. A feed could go back only 66 of them, however empty, so
   gateways lost their place and sent all 40,000 clients to the archive.
2. The librarian served its oldest lookup that was under 2 s old, and a gateway gives up after 2 s. Under
   overload, nearly every reply came just too late and was asked for again.
3. A lookup read up to the stream's end, although the gateway held all but the first few items.
4. An item costs a whole page, and clients go on trading while they wait. Once they are further behind than
   the gateway's memory, about 12 s, their backlog grows faster than the archives can read it.

`scenarios/chaos-restart.toml` causes it at will. These are single runs, on a shared machine:

| Build | Acknowledged within 2 s, 20 s after service resumed | Outcome |
|---|---|---|
| Before | 118,000 a second | Stopped, with clients still waiting |
| A lookup waits 1 s, and reads only what is missing | 63,000 | The same |
| Those, and pages stay decoded during a rush | 250,000, and rising | Every client caught up |
| Those two, and a feed goes back 128 MiB | 300,000, from the first seconds | No client had to resume |

The wrong guess was that the second and third causes were enough. They waste work, but the fourth makes the
state stable. All four changes are kept, since a gateway can still lose its place. Refusing the orders of a
client that is behind was not tried: cancels must pass, and they are 60% of this load. Refilling a gateway's feed from
the archive, block by block, would have no such cliff, and is the next step if a longer gap shows one.

## An overflow, found by reading

Packing a stake's sizes into 48 bits rested on their staying below 2⁴². But a reduce-only fill can raise
exposure past the position limit, and orders on the other side may then match it, since they raise nothing.
Each round adds 2⁴⁰ lots, so a test with enough margin overflowed a stake, which would stop every replica.
Random histories with extreme values had never made the 128 rounds. Entry now has an absolute bound.

## Earlier clean runs

These had native clients only, except the last.

| Run | Faults | Acknowledged | Result |
|---|---|---|---|
| 10 minutes of peak load on 12 virtual machines, at 7c814f6 | Power losses on one, two and all five replicas; partitions; pauses; gateway crashes; a destroyed machine | 184 million requests | No violation, and none unanswered |
| `chaos.toml` on one shared machine, at 257d6ba | 196 of replicas, and 39 times no majority | 333 million operations | The same |
| `KESTREL_CHAOS=51,1200 cargo test --test promises every_promise`: 20 minutes of light load over both protocols, at 7c814f6 | 200, with further crashes during recovery | 208,000 requests | No violation, and the model gave the same 695,000 updates. The test's own count of doubts was wrong, and was fixed |

## What three clean runs over both protocols showed

These runs, made [like the later ones](#the-runs-at-eb7d2c3), broke no rule. The draw at f5d9a23 had no power
loss on all five, so its faults were drawn again from 249 s on, with more weight on that.

| | One machine | Separate machines | Separate machines |
|---|---|---|---|
| Commit | ac01a19 | ac01a19 | f5d9a23 |
| Length | 20 minutes | 10 minutes | 10 minutes |
| Faults of replicas and gateways; of makers | 227; 26 | 45; 14 | 43; 14 |
| Power losses on one, two and all five replicas | None | 11, 3, 5 | 9, 6, 2 |
| Wiped disks | 14 | 10 | 2 |
| Times without a majority | 39 | 8 | 8 |
| Requests acknowledged; refused | 350 million; 28 million | 177 million; 15 million | 179 million; 14 million |
| Trades; calls settled | 38 million; 17 million | 19 million; 8.4 million | 19 million; 8.6 million |
| Boundaries whose hashes were compared | 1,169 | 591 | 594 |
| HTTP actions; those answered twice | 60,831; 9,173 | 28,166; 5,978 | 30,820; 6,732 |
| Longest time without an acknowledgement | 9.6 s | 9.0 s | 5.3 s |

**The archive sets the time of a rebuild.** `rebuild.toml` keeps at most 1 GiB of it, so it measures mostly the state. Here a wiped
replica had loaded its state after 7 s, and voted after 108 s, once it had 3 GiB of archive. Others took 26 s for under 1 GiB, and
58 s for about 2.5. Its synced entries count towards commits meanwhile, but it has no vote. So when two others lost power, the leader
among them, orders were refused for 3 s. Fetching the newest history first, and voting before the rest has come,
would shorten that. It was not built.

**A final doubt had become too easy.** f5d9a23 let the HTTP clients give up on a 504 that names the archive's retention, where before every
doubt had to end in an answer. The rules still failed if the action had run, but no longer if the venue gave up on a fresh one that had not.
Runs that drop no history now forbid that answer (ac01a19). The three records had 6,269 such answers, all to resends of actions
that had been answered before. The youngest was 91 s old with 1 GiB of archive, and 287 s with 3 GiB, as the retention predicts.

**One request was in doubt at the end** of the second run on separate machines, although no maker's operation or call was
unanswered. It was probably the oracle's last price, which is not waited for. No history was kept that could confirm it.

On one machine, all four gateways reached their limit of open files at times, because clients do not move back to one that has
restarted. No stream went quiet, as one had before.

## The runs at eb7d2c3

Each run has `chaos.toml`'s peak load, with HTTP clients beside it, at `eb7d2c3`. **Neither had a violation, or a maker's
operation or call unanswered.**

| | One machine | Separate machines |
|---|---|---|
| Length | 20 minutes | 10 minutes |
| Faults of replicas and gateways; of makers | 227; 26 | 41; 14 |
| Power losses on one, two and all five replicas | None | 7, 3, 8 |
| Wiped disks | 14 | 2 |
| Times without a majority | 39 | 8 |
| Requests acknowledged; refused | 350 million; 28 million | 181 million; 11 million |
| Trades; calls settled | 38 million; 16 million | 19 million; 8.6 million |
| Boundaries whose hashes were compared | 1,178 | 596 |
| HTTP actions; those answered twice; those left in doubt | 62,988; 9,615; 2 | 28,376; 6,012; 0 |
| Longest time without an acknowledgement | 7.5 s | 5.8 s |
| Median wait of a call | 14.1 s | 1.7 s |
| Calls refused because the queue was full | 653,000 | 0 |

The one machine is a 32-core AMD EPYC that also ran other work, with [`beside.py`](../docs/contributors/testing.md#both-protocols-at-peak-load). The separate ones
are virtual: five replicas of 8 cores with `--archive-mib 3072`, and five gateways and four load machines of 4.
They ran the scenario's first 610 s with `--no-replica-faults`, under a fault drawn at random about every 14 s.
Those were power losses that drop unsynced writes, partitions one way and both, pauses and gateway crashes.

On one machine the queue of calls never emptied. A backlog [may shrink by only a sixteenth](call-backlog.md) of what
arrives, and faults came faster than that. The two actions left in doubt never ran. They were resent
[after 128 other nonces](../docs/traders/http-api.md#answers), when the archive no longer reached their account's first update.

**Limits.** These runs are too large to replay through the model, so a call's reads and a fill's queue place are
checked only at lighter loads. On separate machines, the rule about majorities was applied only to the HTTP
record, afterwards, with the times of the faults.

## A backlog of calls that never cleared

The [runs at eb7d2c3](#the-runs-at-eb7d2c3) broke no rule either. But that commit
[stops a trial early](call-backlog.md) once it gains on a backlog, and on one machine calls paid far more for it than in `backlog`.
These are single runs of `chaos.toml`, with the same faults and 15,000 calls offered a second:

| | ac01a19 | eb7d2c3 |
|---|---|---|
| Call wait, median and p99 | 2.0 s, 15.8 s | 14.1 s, 32.2 s |
| Calls that slipped | 38% | 99% |
| Calls refused because the queue was full | 0 | 653,000 |
| Seconds with a call p99 under 2.5 s, of 1,200 | 486 | 5 |
| Calls settled in a calm second with a backlog, median | 20,200 | 16,050 |
| Each second's order p99, median | 134 ms | 139 ms |
| Cores in use on the whole machine | 23.1 | 26.8 |

A second counts there if it and its neighbours had no refusal and an order p99 under 250 ms, and call p99 had been over 4 s for
six seconds. There were 62 and 480 of them.

The second run shared its machine with more work, so not all of the difference is the commit's. But 16,050 is what the rule gives:
the arrivals and a sixteenth. Where keeping up takes 60% of the window, each second of backlog needs about 15 s to clear, and
needed 3. The last 12 s had an order p99 near 112 ms and settled 16,600 calls a second, with 12 s of them still waiting.

On separate machines settling takes 32 ms, not 59, and every backlog cleared. There 9% of calls slipped, against 3% at ac01a19
under other faults. A required gain that grows with the backlog would bound the time to clear it. That was not tried.

**Two HTTP actions ended in doubt** on one machine, with the 504 that names the archive's retention, only 20 s after they were first sent.
That is the documented case of a nonce that is too low: their connections had failed, exactly 128 nonces had run after the next
higher one, and the account's first update had left the archive. Neither is in the account's history.

One gateway on separate machines, and all four on one machine, reached the limit of open files at times. No stream went quiet.

## Upgrades and a new voter

Earlier runs drew one fault at a time, and never changed members or builds. [These](#the-runs-at-6305b8c)
follow the runbook step by step, and aim the faults at the steps. To cut the power at an exact moment, each replica was frozen as it logged the
event, and lost power a second or two later. That hit the activation, and a further removal at the end. The power losses meant for `add-observer`
and the first `remove` came just before the leader had the command. Those after `promote` came within a second and five seconds.

Two steps leave a majority only if a replica votes when it must not. Both were declared outages, and nothing was acknowledged in them:

| Running | What the status said that they waited for |
|---|---|
| Replica 1 on the folder that it had left, and two that had missed 4 s | An answer from replicas 2 and 3 |
| Two wiped replicas, and two that had lost power before and just after the promotion of 6 | An answer from replica 6 |

The machines were slow: a slow block cost 1.3 to 1.4 s of a replica's core, where the scenario means 0.9. Each figure is from one run.

**Clients pile up when gateways restart in turn.** A stopping gateway deals its clients evenly to the others, and nobody moves back. So
of eight, the last holds (8/7)⁷ times its share. In the clean upgrade each second's order p99 had a median of 134 ms while replicas restarted, and
reached 2.0 s while gateways did. The report's gap stayed at 124 ms, because other gateways answered. A second round, with counters, showed the cause:

| | Before | At its worst | Afterwards |
|---|---|---|---|
| Connections of the last gateway | 5,024 | 12,176 | 131, and 9,146 on the first |
| Its retransmissions a second | 5 | 6,161 | 0 |

These machines drop packets from about 90,000 a second, so another network may bear more. But with four gateways the last would get
23,700 of 40,000 clients. One more rise, to 1.1 s, came 40 s after the last step and was not traced.

**Trying a new build is slower than live.** Before it listens, a replica replays its log's tail, which took 3 to 16 s, and it then
replays it again. Meanwhile the status shows only `unreachable`. After the power loss on the first release, the roll call waited for the slowest:
15 of the 19 s without service. With no change of build, a power loss on all five cost 6 to 10 s, 4 of them with nothing running.

**An activation named the wrong boundary.** `kestrel cluster activate` was waiting when all five lost power. It then reported
`rules 3 since boundary 0`, and 3 s later, rightly, 157. It takes the rules from the log and the boundary from a state that was still loading.

**Refusals during a rebuild.** Seven seconds after a wiped replica started, and while the leader sent it the log, the order p99 was 1.0 s for two
seconds and 15,712 operations were refused. The leader did not change. The cause was not found. That rebuild took 52 s, with a power loss on all five in it.

**Calls recover slowly.** In the replacement, their p99 was still 4 to 5 s half a minute after an outage, against a goal of 2.5 s within 10 s.

Two attempts were our own mistakes. The first clean upgrade allowed each replica 18 s, too little for the replays, and was abandoned with
nothing refused in its first 52 s, the part that was read. A trial of the deposits used the load's own operator key. Its commands pushed the load's idle session out of the
128 that a key remembers, and `kestrel bench` does not open another.

## The runs at 6305b8c

These runs have peak load, on AMD EPYC virtual machines: replicas of 8 cores, and eight gateways and eight load machines of 4.
In the second and third, the first load machine had 8. A power loss drops unsynced writes and `/dev/shm`. The new build is the same
commit with a patch that changed its rules. **No run lost or left unanswered a request.** The only rule broken was on hashes, by the replica that was told to go wrong.

**The clean upgrade failed its benchmark.** Its first load machine fell behind from second 23, and sent a fifth of the load up to 162 s late.
Four watchers there lost their stream of trades to a busy gateway. So that run says nothing about waits at peak load.

| | Clean upgrade | Upgrade with faults | Replacing a voter | From the first release |
|---|---|---|---|---|
| Commit | `6305b8c` | `6305b8c` | `6305b8c` | `ae043ac`, then `64ecee4` |
| Length of the load | 250 s | 300 s | 310 s | 55 s |
| Power losses on one, two and all replicas | None | 2, 3, 3 | 5, 1, 6 | 0, 0, 1 |
| Requests acknowledged; refused | 79 million; 1,923 | 87 million; 7.9 million | 76 million; 22 million | 17 million; 163,000 |
| Trades; calls settled | 9.7 million; 3.8 million | 8.8 million; 3.8 million | 8.0 million; 3.0 million | 1.8 million; 778,000 |
| Boundaries whose hashes were compared | 450 | 376 | 311 | 37, and the last |
| Times without a majority | 0 | 4 | 7 | 1 |
| HTTP actions; deposits under references | 11,273; 394 | 10,781; 339 | 14,952; 314 | None |
| Longest time without an acknowledgement | 25 s, with the late load | 10 s | 21 s | 19 s |

- **Both upgrades** restart every node, roll one replica back and forward again, and activate. The one with faults adds a leader whose clock
  is 8 h fast, a voter's that is 3 h slow, and a wrong state, output and replies on three replicas. All gateways lose power once, and all
  replicas as they execute the activation. Those two losses, and one on two replicas, came after its load had ended.
- **The replacement** destroys the old voter's machine. It adds four wiped disks, a folder that is left and brought back, and flipped
  bits in the archives. The last power loss came as the load ended. `kestrel verify` was given time to finish on only one voter, a rebuilt one, and passed.
- **The first release** is driven and checked by its own `kestrel bench`, through a power loss on all nodes and an activation.

In the upgrades, each load machine's history showed nothing more under `--outage` and `--clocks-within 500`. In the replacement, that check was stopped
when one of eight had finished, and passed. The HTTP record was checked against all seven outages. Each reference moved money once.

Before its first fault, the second run restarted the eight gateways in turn, which took 79 s:

| | |
|---|---|
| Refused | 0 |
| Each second's order p99: median, worst | 203 ms, 878 ms |
| Seconds with an order p99 over 300 ms | 20 of 82 |
| A gateway's sockets: at most, and afterwards | 5,947, and 5,166 to 5,174 |

**Limits.** Some orders waited over 300 ms in every gateway's turn, most of all while its clients came back. With no fault, a replica needed
4 to 17 s to return on another build. Under faults the backlog of calls grew to 49 s, and 318,000 were refused for it.
In the replacement it grew to 63 s, and 600,000 were refused. Just after two outages, 59,866 operations were refused as overloaded.

## The same runs after the fixes

["Upgrades and a new voter"](#upgrades-and-a-new-voter) describes runs at `1a2d4ae` and `ca966a4`. They were repeated once each at `6305b8c`, on slower machines: a slow block cost
1.3 to 1.6 s, and a calm second's order p99 was near 180 ms.

| Finding | Before | Now |
|---|---|---|
| Most connections on one gateway, where 5,000 is even | 12,176 | 5,947 sockets, and even again after each turn |
| Worst second's order p99 while gateways restart | 2.0 s | 0.88 s, as clients go home. The goal is 0.3 s |
| Trying a new build | 3 to 16 s | 0.8 to 7.5 s |
| `activate` through a power loss | Boundary 0 | In doubt, and the right boundary when run again. The load had ended |
| Refused while one wiped replica caught up | 15,712 | 0 in both such spells, of 8 and 10 s. But 50,712 just after an outage, while two caught up |

**One load machine fell behind and stayed behind.** In the clean upgrade it also ran the HTTP clients and the operator's commands, on 4 cores. From second 23,
before any gateway had restarted, 243,000 of 300,000 operations a second were acknowledged. The run counted 77,883 redials for a silent gateway, and
ended 180 s late. Gateways refused 394 operations as overloaded. Four watchers were told `too many queries are waiting; try again`, and lost their stream, which fails the benchmark.

The cause is not proven. The load generator judges silence by what it has decoded, and discards what it had read when it redials, so a lag of 4 s may feed itself.
The run was not repeated. The later ones gave that part of the load 8 cores, and the gateways' restarts were measured at the start of the next.

## Holding the permanent records to what clients were told

The records' own tests read the files with the code that wrote them, and no fault run looked at them at all. Three ways to compare were weighed:

| Way | For | Against |
|---|---|---|
| Ask `Query::Records` from the checker. Only reasoned | No new tool | It reads through the product, and falls back on the archive, so a missing file could pass |
| Read the Parquet in `crates/testing/check`. Only reasoned | One command | The same library as the writer, and every row in memory |
| Write what was told as JSON, and let DuckDB derive and compare the rows | It is the reader that users have, and follows the manual alone | A second step, and a receipt's own encoding is compared only as bytes |

The third was built. It compares 1.6 million rows in about 20 s. Each rule was shown to fail on a spoilt file: a row dropped, doubled, added
or changed by one atom, a wrong counterparty, and a file removed or copied.

These runs were on one busy 32-core machine, with 20,000 operations and 500 calls a second, and HTTP clients beside them.
Their crashes are `kill -9`, which loses no unsynced write.

| Build | Faults | Operations acknowledged | Records compared |
|---|---|---|---|
| `d5e6dfa`, then `60f2a08` with the fix below | A roll with one replica going back, an activation, all five killed, a voter replaced, five disks wiped | 3.4 million | 1,335,607 |
| That second build | 18 disks wiped two at a time, each pair as soon as `cluster wait` said `ready`; files damaged and deleted; archives of 40 MiB | 4.0 million | 2,132,506 |
| `d5e6dfa`, then `6f20e65` | As the first, with funding every 7 s and both gateways killed | 3.0 million | 1,591,825 |

No record differed, and the five stores had the same bytes. After the third, `records custody --follow` had given each of 45,785 movements once, seven
statements ended at their accounts' equity, and six accounts' HTTP histories added up to the atom.

**A client never came back from an old protocol.** The benchmark could not log on to gateways of `d5e6dfa` at all. The Rust client could, but then
kept to version 2 for life, so after the upgrade it would never have been told a `Custody` or a `Balance`. It now asks for the newest at each logon.
That alone would make it wander: turned away by its own gateway, it moved to another, went home, and was turned away again. So it dials the same one.

**Both upgrades failed the HTTP rule `at_most_once`,** 126 and 78 times. A size that the old gateway had given as `"9"` came back to a resend as `"9.0"`,
which the changelog announces. With the old answers respelt, no rule was broken. The rule still compares spellings.

**A wrong guess.** Wiped replicas said `ready` with one file of eleven, which looked like a hole in the rule for replacing disks. With a longer history, five more
pairs of wipes showed every file from before the archive's start in place at `ready`. What is missing then is still in that replica's own archive.

## From 0.2.0 on separate machines

Two runs had 200,000 operations and 10,000 calls a second for 270 s, and funding every minute, through a roll, an activation, power losses and wiped disks.
The second, at `726867c`, acknowledged 52.9 million operations, and its 30.3 million compared records were equal. It broke only the HTTP spelling, 59 times.

The first, at `edf950e`, replaced a voter and acknowledged 52.9 million operations. The 23.5 million records that were compared, for four of six
load machines, were equal. **It failed with 22 violations.** One was the HTTP spelling, 60 times. Twenty were accounts with more updates than the venue had
named as their last, and one a total that was short by 999.5. In the account that was traced, all 183 extra updates were `FundingPaid`, in one later block.
Under rules 3 a round pays funding long after markets are halted, and the benchmark read the accounts meanwhile. It now waits for
the round, and the second run had none of those.

Between and after them, these 30 s benchmarks ran on the same machines. None had a violation.

| Scenario | Build | Order p99, ms | Call p99, s | Settling, ms | Operations refused |
|---|---|---|---|---|---|
| `peak` | `d5e6dfa` | 158, 179 | 2.6, 5.3 | 65, 66 | 0 |
| `peak` | `726867c` | 166, 145 | 2.1, 2.1 | 46, 43 | 0 |
| `panic` | `726867c` | 1,695 | 22.0 | 83 | 1,856,845, and 238,134 of 462,860 calls |

## From 0.3.0 on separate machines

A run that is small enough for the model says little about load, and an upgrade says little about a new venue. So four venues ran at once on the
same machines, and each fault hit them all: five replicas of 8 cores, three gateways of 4, and three load machines.

| Venue | Operations and calls a second | Began on | Also judged by |
|---|---|---|---|
| Large, upgraded | 60,000 and 3,000; 10,000 makers and 100,000 holders | `83984e2`. Eleven markets held takers after the activation | HTTP clients |
| Large, new | 100,000 and 5,000, with secured loans | This build, holding takers | HTTP clients |
| Two small ones, likewise | 2,000 and 60 | The same, but the upgraded one held no takers | A replay through the model |

Holders had up to 30 times leverage, and the busiest market fell by 35% within 4 s. Each run lasted 300 s, and was made once. **None broke a rule, or left a maker unanswered.**

| | `0a0dade` | `6bf6bb4` | `126701a8` |
|---|---|---|---|
| Power losses on one, two, three and five replicas | 2, 1, 1, 2 | 1, 2, 1, 2 | 2, 1, 1, 2 |
| Wiped disks in each venue | 3, but 1 in the large new one | 3 | 3 |
| Other faults | Partitions, pauses, a gateway's power, one replica rolled back | Leaders killed and frozen, slow disks, lost packets, partitions, all gateways' power | As the first |
| Operations acknowledged; refused | 45.0 million; 4.2 | 44.8 million; 4.4 | 44.7 million; 4.5 |
| HTTP actions | 18,271 | 18,344 | 17,503 |
| Updates replayed | 1.4 million | 1.3 million | 1.3 million |
| Records compared with what was told | 26.5 million | 32.5 million | 31.8 million |
| Longest time without an acknowledgement | 6.9 s | 10.0 s | 7.9 s |

Each history was checked again with its outages and `--clocks-within 500`. A venue's five stores had the same rows, though not the same bytes after an upgrade.
The later two runs paid funding every 30 s in the large venues. The last had 48,510 takeovers and 3,421 deleveraged fills, and one request in doubt:
a price that was sent 24 ms before its history ended. The large venues' generators were late, so the runs say nothing about waits.

**A new voter and a restore,** at `126701a8`, with 15,000 operations a second for 140 s and archives of 30 MiB. A voter was replaced, and three pairs of disks were wiped.
Nothing was refused, and 1.6 million records equalled what was told. A backup from the middle was then restored, with three stores of records deleted and two left in place. All five
had the 1,194,633 rows up to its last block, and none of the 632,906 abandoned ones. `chaos_permanent.py` takes a restore's jump in trade numbers for a gap, so
gaps were looked for on each side of it, by hand.

**What the checks had missed.** The comparison of records did not know a fill's `order_id` and `tag`, or lineups. And a vault's test had been given a lot of slack when its rule changed.
With the old bound it showed that a leaver did not take its part of a fraction that had been closed ahead: 570 lots stayed where 569.63 were due. That rule is fixed.

**Not checked.** Peak load on one venue; stops, ladders, protection and leases under these faults; wrong clocks; damaged or full disks; buckets and `--cold-records`.
Within a block, the streaming rules let a session's cancels pass any of its requests, and a call come late if its session placed an order. Only the replay is exact there.
