# What makes the tail in a crash

## The problem

With [the staged engine](staged-engine.md), `panic` had an order p99 of 265 to 279 ms, against a goal of 150. We first asked which blocks were late, and why.

## On a cluster

Five replicas, their gateways and the load shared one quiet 32-core EPYC of family 25, at b830a77d. `panic`'s calm phases were cut to a second each, and the other scenarios to 10 s.
Runs with four and with eight engine threads took turns.

| Order p99, ms | Four threads | Eight | Its late blocks |
|---|---|---|---|
| `panic` | 382, 292, 249 | 260, 270, 282 | See below |
| `surges` | 259 | 224 | A surge's requests took 66 to 126 ms a block. The load generator was itself 31 to 42 ms late |
| `huge-makers` | 119 | 120 | Output left 5.6 ms after the close, and not 1 |
| `peak` | 116 | 115 | An ordinary block took 1.3 ms to commit, 1.3 to reach, 4.9 to close and 1.0 to leave |

`panic` had two kinds of late blocks. Its clients waited only about 15 ms longer than those explain, so the tail is the engine's.

1. **Early in the crash** there are 340,000 trades a second. A close took about 45 ms, and 70 to 95 after a burst. With 30 ms of requests a block, a price and a slow block,
   the matching thread had no idle time in which to catch up.
2. **Late in the crash** a burst meets a boundary. Its 100,000 operations and a price took 120 to 160 ms.

Eight threads were no better than four, so we looked for serial work.

## What was serial

The stages had been timed without calls. With calls, 98.5% of `panic`'s operations still ran in shards. But a busy maker that sent a call was parked for the rest of its piece, and each of its
later orders had *all* books filed up to its place. Those steps were too small to share. So 1.5% of the operations put nearly all filing on one thread, where it was two fifths of the time for requests.
In `huge-makers` only 10% ran in shards, and the others' answers were encoded after the close.

| Option | Verdict |
|---|---|
| File only the book that a parked order needs | Reasoned only. A piece has about 130 such orders, so about 40% of filing would stay serial |
| Admit calls in the shards | Reasoned only. A call's price and number depend on all earlier calls, and it would help no other operation |
| **Park an account for one request** | Built. The matching thread runs its later requests with the shard's own code, and their commands join the piece's |

A call behind an unconfirmed post-only order needs no filing either, if the account's margin covers its escrow whether or not that order is refused.

## What each change gained

These are samples of `alone panic --threads 4`, with calls, on a shared EPYC of family 26 at load averages of 90 to 700. Wall times there mean nothing, and one binary's CPU time varied twofold.
So builds ran side by side. *Unshared* is the matching thread's CPU time outside shared tasks, over that of all the engine's threads. It includes joins that no other thread woke up for.

| Three runs each | Unshared, of requests | Unshared, of closes |
|---|---|---|
| Before | 0.41, 0.41, 0.41 | 0.35, 0.35, 0.35 |
| With changes 1 to 4 | 0.19, 0.18, 0.18 | 0.33, 0.33, 0.34 |
| With all | 0.18, 0.17, 0.17 | 0.31, 0.30, 0.31 |

| Change | By itself |
|---|---|
| 1. Accounts resume, and shards journal their own held orders | Unshared time for requests from 2,413 to 1,366 ms, at the same CPU time; one run. `huge-makers` has all its operations in shards, and its tails after 60 closes fell from 296 to 37 ms, in runs at different loads |
| 2. Lines that other cores have read are prefetched for writing, and free slots and levels in batches | No clear gain: 8% less CPU time in one pair of runs, and 18% more in the other. The samples left the three instructions that it aimed at |
| 3. Idle threads look for work for 0.1 ms, and filing is shared from a quarter of the size. The join places the fills, and clears its slice | Not timed apart. The matcher's part in collecting bookings fell from about 4% of its closes to 1.4% |
| 4. An exit that fills wholly is booked by its shard. A maker with doomed orders parks only if it names one | Not timed, since no scenario has them. Tests count the work |
| 5. Makers with a loss limit fill by a bound on what is left of it | Their checks from 324, 261 and 260 ms to 80, 58 and 70. That is a sixth of matching |
| 6. A short last slice, a table of removed takers, and loading vaults' positions ahead | Not timed apart |

At 3 million operations a second, changes 1 to 4 took the unshared time for requests from 611 to 362 ms, in one run each. None of this was timed by itself on a cluster.

## Floors

Times are ns of CPU, from the first 12 s of `panic` with changes 1 to 4, at a load of 100. The floors are estimates, at 10 ns for each cache line that must be fetched.

| Stage | Floor | Reached |
|---|---|---|
| Requests, all threads, for an operation | 150 | 1,000 |
| The merge, for a request | 5 | 27 |
| A parked call | 150 | About 1,400 |
| The matcher, for a trade, with its turns | 100 | About 220 |
| A close, all threads, for a trade | 600 | 1,600 |

Most samples sit on prefetch instructions, which wait for page tables and for memory. So what is left to gain is in touching fewer lines, and in overlapping stages.

## Wrong guesses, and a bug

- **That the close was the whole tail.** Requests were half of it.
- **That the share of operations in shards says how parallel a piece is.** `alone` now also counts early filings, and a test bounds them.
- **That an operation can only meet the doomed order that it targets.** A supersede also frees its new names. `brackets_end_the_same_way_in_stages_and_one_by_one` found that, and the shard now lists the operations that it may run beside dooms.

## Not built

- **Booking beside matching.** The matcher and the shards write the same line of an account, and a slice has about ten self-trades, each of which must wait for its shard. By the profile it would save a quarter of a large close.
- **Matching markets side by side, and checking afterwards.** The same self-trades would rewind it.
- **Isolated quotes in shards.** Each still has the books filed up to its place. Triggers, and isolated and fill-or-kill takers, are still booked by the matching thread.

The closes after early bursts should now set the tail. If they take 70 ms, the p99 will be about 170, so we expect the goal to be missed still.

## That estimate was wrong

At c59e15a3, `panic`'s order p99 on a quiet host was 272, 350 and 258 ms, which is no gain. We suspected [the new flood rule](after-a-boundary.md), and tried switches on 0353dda2 with a log line for every block.
**The host took 32 to 156 s of processor time from each of these runs, against 1 or 2 when it is quiet.** So they cannot rank the switches, and we changed no default.

| Two runs each | Order p99, ms | Time taken away, s |
|---|---|---|
| The defaults | 614, 1,035 | 80, 139 |
| The earlier flood rule | 833, 428 | 152, 156 |
| Eight engine threads | 358, 266 | 47, 72 |
| Calls always cede what orders need, up to seven eighths of a trial | 1,129, 397 | 153, 32 |

- **The tail is in the replicas.** In each run the median replica's worst block took over half of the order p99. Of 687 blocks over 100 ms, 608 mostly waited for the matching thread, and 73 for their own close. The generator was 8 to 26 ms late at p99.
- **In the crash's first five seconds that thread is full.** Requests took 382 to 496 ms of each second, and closes 415 to 629. Settling took only 9 to 23, so no flood rule can help there.
- **In its last two seconds** the requests of the block after a boundary took up to 274 ms, and the following blocks waited for it. That was the higher peak in two runs of eight.

Eight threads had the two best runs, but also less time taken away than most. They should be timed again on a quiet host.
[They were](workers-on-a-busy-host.md), and that entry also has the slow block's cause, and a trial of booking beside matching.
