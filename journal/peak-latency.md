# Where the slowest 1% of orders wait

## The problem

The first full runs of `peak.toml` had an order p99 of 229 ms against a goal of 115. The first suspects were the
40,000 sockets and the log's syncs.

## Taking the calls away

The same scenario with `calls_per_s = 0` gave 110.0 ms, and `peak-orders.toml` 113.6 ms (12 s each on a quiet
32-core machine, at bc6c2f8). So sockets, replication, syncing and matching together cost about 11 ms. A block's close
reached the gateways in 5 to 6 ms at the median, and [the fan-out](gateway-fan-out.md) hardly counts. Tuning any of
these could not have closed the gap.

## One block in ten

Timestamps on the matching thread, on a busy machine with a 60 ms window, showed the rest. In milliseconds after a
tenth block's close:

| From | To | Work |
|---|---|---|
| 0 | about 6 | The close commits |
| 6 | 60 | The trial settles up to 14,000 calls, at 3.7 µs each. Followers trail by about 4 ms |
| 62 | 71 to 84 | The seal. About 8 ms of it numbered and wrote 90,000 events |
| then | 92 to 120 | The 25,000 orders that were held meanwhile, at 0.75 µs each or more |

The next close is due at 100. That block holds a tenth of all orders, so it holds the whole slowest 1% as soon as it is
10 ms late, and with no slack it often was. The seal's writing has since moved off the matching thread
([encoding output](encoding-output.md)).

## What seemed to stand in the way

The window trades one goal against the other. On a busy machine, a 60 ms window gave order p99 between 121 and 152 ms,
but settled fewer calls than arrived, so their p99 grew to 4 to 6 s within the run. With 72 ms and the shorter seal, one
run kept call p99 at 2.4 s and gave order p99 170 ms. Settling a second of calls and matching a block of orders need about
85 ms of one thread's 100 when nothing disturbs it. Five replicas that each plan 900 ms of calls a second, beside the
gateways and the load on the same cores, do disturb it.

Distance makes it worse, since the window counts from the close but the trial starts at the commit. With 30 ms between
replicas (separate machines, 4,000 makers, a 60 ms window), order p99 went from 137 to 173 ms, settling got 24 ms, and calls
queued up to a p99 of 19 s. Cheaper settling of a call is what would help in both cases.

## The block after the seal, again

That conclusion was half wrong. Settling took 50 ms and the held orders 20, which leaves room, yet good seconds still
had a p99 of 125 ms. A profile cut into 4 ms slices, over all processes, showed why. Cores at work:

| After the close, ms | Matching | Planners | Hashing | Zeroing pages, within those | Idle |
|---|---|---|---|---|---|
| 8 to 48: settling | 5 | 0 | 0 | under 1 | 12 to 21 |
| 68 to 100: the held orders | 1 to 5 | 11 to 13 | 5 | 5 to 6 | 1 |
| 112 to 164: the next block | about 0 | 13 | 4 | 2 to 6 | 1 |

The machine was half idle while the slow block settled, and full from the seal on, exactly when the held orders, the
log's syncs and the fan-out needed it. Three things started there at once: twenty planner threads, the
[first touch of fresh memory](page-faults.md), and the slow block's own 15,000 writes to clients. A gateway read nothing
during those writes, so requests that arrived then missed their block and waited for the next.

12 s runs of `peak`, one to a row, on a 32-core EPYC with up to 8 cores of other work:

| Change | Order p99, ms | Call p99, s |
|---|---|---|
| None (d635906) | 218, 208 | 2.2 |
| Planners, hashing and archiving in the kernel's idle class | 181 | 2.2 |
| Two planners instead of four | 188 | 2.8: they slip |
| Paced planners, memory kept ready, and slow blocks written between reads | 118; 223 with the machine full | 2.2; 6.6 |
| The same in the idle class, with the machine full | 127 | 3.7 |
| And [decoding and encoding elsewhere](encoding-output.md), with an 85 ms window (7d2b097) | 106; 119 when an index doubled | 2.1 |

**Pacing.** The first planner never rests, since a serial chain needs every millisecond. Each of the others works only while the share of
gas limits planned is behind a straight line that ends 740 ms after the seal. A replica that is behind its log uses them
all. So there can be more planners than before, for catching up, while fewer run at a time.

**The idle class** protects orders best when the machine is full. It is not the default, because a planner that gets
no time while it holds a lock stops the matching thread too: one replica in that run took 471 ms to settle.

**The window** grew from 72 to 85 ms, because the held orders now take 13 ms. A block that fits uses no more of it.

## Short time slices

On slower hosts `peak` still gave 115 to 117 ms, with ten cores idle and the ordering threads waiting five times as long as they
ran. A thread that wakes beside a busy one waits out that one's slice, and an order wakes a dozen. So those
threads now ask for slices of 0.3 or 0.7 ms. The rival was to rest all planners but the first for 15 ms on either side of each close.
Both are in c3bdfb6. Order p99 in ms, from 12 s runs on one 32-core EPYC, two to a row, built with fat LTO:

| | `peak` | `crowd` |
|---|---|---|
| Default slices (`X_NOSLICE`) | 117.0, 115.2 | 240, 218 |
| Short slices | 111.3, 111.9 | 293, 267 |
| And resting planners (`X_PHASE`) | 111.0; 170 with the host contended | 264; 481 with the host contended |

Short slices stay, since `peak` is the contract. They seem to cost `crowd`, where no core is free and threads only take
turns more often, although a pair on another machine went the other way (303 to 254). Resting the planners gained nothing, and was taken out.

Fat LTO took 3 to 18% off matching in the `speed` example, but did not show in `peak`, and makes a release build take
214 s instead of 65. It is not used.

## Towards 104 ms

The goal was then set at 104 ms. It was missed. The [null venue](load-generator.md#the-floor) has a p99 of 100.5 ms on the
machine below, so the venue has 3.5 ms to commit, close and deliver a block.

These are runs of `peak` of about 10 s at 0a0dade, on one 32-core EPYC of the slower kind, with 23 cores busy. Each change
was switched off, or on, by itself. The switches were not kept.

| | Order p99, ms | What its own stage showed, at the median |
|---|---|---|
| With streaming, preparing and gathering | 156, 161, 168, each with the host contended | |
| Streaming and preparing off | 152, 144 | The commit took 2.2 to 2.7 ms, against 1.5. Publishing the block after a boundary took 2.3 to 3.0, against 0.5 to 1.2 |
| Without streaming a slow block's events (5a80547) | 125 | Publishing took 0.8 ms: no gain on a quiet host |
| Without [preparing the log's file](log-format.md#zeros-again-in-the-lull) (1ae3adc) | 121 | The commit took 1.8 ms, against 1.5 |
| Without gathering the books' changes between pieces (a2c1f56) | 129 | The close took 2.4 ms either way |
| Pieces of 2 ms at least | 121.5 | Execution was 1.0 ms behind the commit, against 1.4 |
| The bulk stages at a lower priority | 162, 124 | |
| Load threads at the priority of the relays | 135 | |

**No change can be told from the noise in p99.** The host's other guests moved it by 40 ms, and all three runs of the
first row met them. An earlier, quieter pair gave 128.9 without streaming and preparing, and 128.2 with them. There, publishing
after a boundary fell from 16.1 ms to 2.8 and 9.4 at p90. So those two stay for what they do to their own stage, and no more is
claimed. Streaming is safe because a call that a committed entry counts is final, and gateways hold its events until the block is whole.

**Gathering was a wrong guess**, and was taken out. We took the close for one pass over the touched levels, without a profile.
A later profile of the machine alone points at the sort of those levels, which gathering did not move.

**Executing entries before they commit** was only reasoned about. It would hide 1.5 ms, but the state cannot be rolled back
when a new leader drops an entry.

**What is left** is mostly in the gateways. In an ordinary block the replicas take about 6 ms: 1.5 to commit, 1.4 behind,
2.4 to close and 0.5 to publish. A gateway then takes 7.5 ms to close the block, and 36 to 40 ms to write to all of its 10,000 sockets.
With four threads a gateway, that fan-out took 18 ms against 28 to 31, and p99 was 124.6 against 128.2, in one run.
