# Running on separate machines

## The problem

On twelve machines `peak` had a p99 of 261 to 299 ms against a goal of 125, and `headroom` 215 to 339
against 200. Observers had never been measured.

Unless a row says otherwise, there are five replicas of 8 cores, eight gateways of 4 and eight load machines of 4.
All are AMD EPYC virtual machines. Their network is tunnelled through their own cores, with packets of up to
60,000 bytes and a round trip of about 1 ms. Speed differs between machines and between runs: one replica's
matching thread needed up to half as much time again as another's. No run had a violation.

## Peak and headroom

We expected to fight for packets and bytes. But the first run, with the faster replica of
[peak-latency](peak-latency.md) and 5,000 connections a machine, gave 111.6 ms. How much each of those two changes
gave was not measured apart.

| Scenario | Commit | Order p99, ms | p99.9 | Call p99, s |
|---|---|---|---|---|
| `peak` | d07a068, 15 and 30 s | 112, 114 | 119, 133 | 2.1 |
| `peak` | b408b4c | 113, 112, 112 | 123, 120, 122 | 2.1 |
| `peak`, packets of 1,500 bytes | b408b4c, 15 s | 119 | 139 | 2.1 |
| `headroom` | d07a068, 15 and 30 s | 128, 116 | 147, 137 | 2.1 |
| `headroom` | b408b4c | 121, 116, 120 | 142, 135, 143 | 2.1 |
| `failover`, 8.1 GB | b408b4c | 113, and 180 in the kill's second | 139 | 2.1 |

The failover's gap was 166 ms, and the restarted replica replayed at 3.2 times live speed.

Of `peak`'s 112 ms, 99 are the cadence. From admission until an answer is ready, gateways saw a p99 of 105 to 107.
So committing the close, finishing the block and feeding it take about 6 ms. The other 6 are the generator's
lateness (1.4 at p99), the gateway's nap and writes (4 to reach all connections), and two trips through the tunnels.

| MB/s | `peak` | `headroom` |
|---|---|---|
| The log, to each follower or observer | 8 | 21 |
| One feed | 15 | 38 |
| All that the leader sends | 31 | 85 |

## Which replicas give feeds

Three faults showed, all in how a gateway chooses its two feeds. The third is still there.

**It kept its first choice.** Gateways start with the replicas, and took whichever served first. The four followers
sent 30, 117, 0 and 88 MB/s, a new leader kept its feeds, and an observer added later would have got none. Now each
gateway has its own share of the followers, and returns to it when it can (0c52b58): 61, 59, 60 and 58 MB/s.

**It ignored distance.** A far follower hears of a commit 15 ms late, and its feed takes 15 more to come back. A
gateway now averages how long after the first replica each one reports a block, and puts those that are 10 ms worse last
(6ebff41). Three sites 30 ms apart, with the gateways and the leader in one; `peak` for 12 s:

| | Order p99, ms | Call p99, s |
|---|---|---|
| Feeds dealt evenly | 173 | 2.2 |
| Near ones first | 156, 157 | 2.1 |
| The same, with Reno between nodes (`X_CC` in 99906e0) | 164 | 2.1 |

So 30 ms costs orders about 45 ms, and calls 0.07 s; no call slipped. The part beyond the round trip is in the block
after a boundary, which waits for two commits. With the leader in another site than the gateways, one run before the
change gave 188 ms. We suspected BBR of stalling the links between nodes, but Reno did not help `headroom` either (194
against 192 ms).

**It changes feeds to escape a full link.** With replicas capped at 1 Gbit/s, a replica's pulses queue behind its feed, so
it seems late and the idle ones seem level. Each change sends the open block again, and some went to the leader, whose
link then starved the log. Gateways received twice the bytes they needed. We tried changing a late feed that still flows at
most every 2 s, and never for the leader's (52746f2). One 10 s run each, with 1,500-byte packets:

| At 1 Gbit/s | As it is (b408b4c) | Changing seldom |
|---|---|---|
| `headroom`, `--feeds 1`: acknowledged of 20.0 million | 10.4 million, as few as 0.3 a second | 18.6 million, at least 1.5 a second |
| `peak`: order p99 | 284 ms; 471 with large packets | 297 ms |
| `peak`, `--feeds 1` | | 218 ms, with 0.5% refused |

That ends the collapse, but it was worse on wide links, so it was taken out. Alternating 10 s runs of `headroom` gave 134 and
648 ms with it, and 120 and 144 without. On another set of machines it gave 119 ms for `peak`, 155 for `headroom`, and
3,400,000 operations a second in `overload`'s flood. Probably it holds gateways to a follower that executes slowly. A rule is needed that
tells a full link from a slow replica.

## Compressing feeds

Plain feeds to eight gateways fill only half of 1 Gbit/s on average, and yet it is too little. A slow block's output leaves for
every feed at once, ahead of the next fast block. So a replica now compresses each piece once, with zstd at level 1.

These are alternating 15 s runs on one 32-core EPYC with eight gateways. A token bucket (`tc tbf`) limited what each replica's
port sent, which leaves out the log.

| Limit | Load | Plain | Compressed |
|---|---|---|---|
| | A follower sends at `peak`, MB/s | 60 | 32 |
| 1 Gbit/s | `peak`: order p99, ms | 288, 228, 268 | 114, 122, 117 |
| 40 Gbit/s | `peak`: order p99, and p99.9 | 108, 107; 115, 115 | 111, 110; 126, 125 |
| 1 Gbit/s | `headroom`: acknowledged, of 30.0 million | 15.7 million | 24.5 million |

It began as an option that was off, because we expected it to cost more than 3 ms. Losing 3 ms on a wide link is better than
losing 150 on a narrow one, so it is now on for every gateway that is not on loopback. Switching it on only when a link backs
up was not built: the kernel's socket buffer hides the first 4 MB of a backlog, which is about a whole burst. Blocks that
a feed has missed go uncompressed, since the same thread serves all other feeds.

On the separate machines (ac01a19, alternating 15 s runs) it cost nothing, perhaps because their tunnels use a core for each byte: `peak` gave
111.8 and 111.6 ms compressed, and 112.8 twice plain. With replicas capped at 1 Gbit/s it gave 117 ms, where plain feeds had given 471.
At 30 ms between sites, two runs gave 142 ms. A third gave 302, and its near follower's output swung between 21 and 68 MB/s. That looks like
gateways changing between near and far feeds, but it was not traced.

`headroom` does not fit 1 Gbit/s either way. Sending a gateway only its own accounts' updates is what would be next.

## Connections

Each gateway has 10,000 makers and 75,000 operations/s, and they share 15,000 calls/s. 8 s runs; the first of each row
is at d07a068 with 0c52b58's change, and the others at 0e5b8c0.

| Gateways | Connections | Order p99, ms |
|---|---|---|
| 1 | 10,000 | 168, 329, 139 |
| 2 | 20,000 | 118, 114, 122 |
| 4 | 40,000 | 113, 114, 113 |
| 8 | 80,000 | 121, 121, 119 |

One gateway is worst because it answers all the calls too. It sent 96,000 packets a second, and its tunnel dropped 3 to 5% of
them; at 63,000 it dropped almost none. Lowering TCP's least retransmission time from 200 to 50 ms on that machine did not help
(306 and 180 ms).

## Observers

`headroom` for 10 s through 32 gateways, 24 of them with 2 cores, at 6ebff41's code. Their 64 feeds are 2.5 GB/s.

| Observers | Order p99, ms | The busiest follower or observer sends, MB/s | The leader sends |
|---|---|---|---|
| 0 | 134, 158, 144 | 750 to 769 | 85 to 94 |
| 2 | 126, 123, 126 | 506 to 592 | 127 |
| 4 | 125, 124, 120 | 429 to 514 | 170 |

The shares are uneven there because gateways avoid the slower machines. At peak load with 2,000 watchers they were even: 114 to
120 MB/s with four observers, and 209 to 268 with none, for a p99 of 120 ms either way (one run each). Watchers cost replicas
nothing, since their gateway copies for them.
