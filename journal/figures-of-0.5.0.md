# Every run behind the figures of 0.5.0

[The manual](../docs/performance.md) sums these up, and gives the hardware. Times are in ms. `steal` is the seconds of processor time that the host took away, `order` is the median, p99, p99.9 and longest wait,
and `call` the median and p99. `settle` is the median and longest window, and `slow` a slow block's planning. `late` is the generator's p99 for sending and reading, and `cores` those of replicas, gateways and load.
`liq` is the median and longest time from a price to its last liquidation, `rec` the seconds until caught up and the speed of replay, `byst` the bystanders' p99 and longest wait, and `unpl` unplanned reverts.

## In turns with 0.4.0

```text
1 5452e1cc
peak steal 2 order 93.0/182.6/232/388 call 2586/4444 refused 0+0 settle 74.8/129.0 slow 2199 late 11.8/14.0 cores 16.6/3.9/5.3
hot-programs steal 0 order 79.1/144.0/164.2/264 call 18442/30351 refused 0+0 settle 74.5/108.0 slow 1011 late 4.6/6.8 cores 12.5/3.9/5.1
panic steal 2 order 314/1304/1414/1491 call 16773/18289 refused 512368+7131 unpl 310731 settle 60.9/124.5 slow 1401 late 9.6/6.2 cores 15.9/2.9/4.1 liq 361/1489
2 eb6e69d8
peak steal 1 order 64.9/112.6/117.8/134.9 call 1620/2106 refused 0+0 settle 45.0/61.7 slow 1983 late 4.8/5.7 cores 14.3/4.5/4.8
hot-programs steal 0 order 69.4/124.4/141.2/159.6 call 1804/2675 refused 0+0 settle 81.1/111.0 slow 3640 late 6.5/8.3 cores 16.3/4.4/4.7
panic steal 1 order 90.6/225/284/330 call 10015/11674 refused 0+0 unpl 311922 settle 44.2/107.0 slow 1071 late 6.2/7.9 cores 14.9/3.1/3.6 liq 162.6/345
3 5452e1cc
peak steal 4 order 88.2/160.5/190.2/281 call 1695/2244 refused 0+0 settle 72.2/102.6 slow 2084 late 8.3/11.3 cores 15.1/3.9/5.3
hot-programs steal 1 order 79.9/145.8/171.3/308 call 18360/29143 refused 0+0 settle 76.5/113.3 slow 999 late 5.3/7.7 cores 12.7/3.9/5.1
panic steal 2 order 326/1081/1201/1262 call 18104/19026 refused 352532+4703 unpl 306842 settle 47.8/125.8 slow 1054 late 7.6/6.5 cores 15.9/2.9/4.1 liq 472/1335
4 eb6e69d8
peak steal 30 order 71.4/128.6/145.3/205 call 1627/2112 refused 0+0 settle 49.1/70.1 slow 3248 late 7.8/11.8 cores 15.0/4.6/4.9
hot-programs steal 2 order 74.4/143.7/192.9/222 call 2941/4705 refused 0+0 settle 85.7/376 slow 4306 late 8.1/11.7 cores 16.8/4.4/4.7
panic steal 0 order 88.5/206/246/328 call 9574/11479 refused 0+0 unpl 311313 settle 47.5/96.9 slow 709 late 6.5/8.1 cores 14.4/3.0/3.5 liq 156.9/338
5 5452e1cc
peak steal 39 order 118.2/310/464/740 call 10220/12472 refused 0+0 settle 63.1/103.1 slow 1916 late 45.9/22.0 cores 15.7/3.9/5.5
hot-programs steal 29 order 101.1/220/282/462 call 24494/39178 refused 0+0 settle 75.9/118.1 slow 1000 late 19.6/16.2 cores 13.0/4.3/5.7
panic steal 2 order 588/1981/2043/2080 call 20244/21238 refused 2028283+26641 unpl 292264 settle 92.2/147.9 slow 1196 late 7.6/6.0 cores 15.5/3.2/4.5 liq 714/2244
6 eb6e69d8
peak steal 20 order 82.9/159.8/207/329 call 1642/2129 refused 0+0 settle 55.3/183.1 slow 4304 late 13.9/20.9 cores 15.8/4.9/5.4
hot-programs steal 1 order 77.3/145.1/194.6/239 call 3633/5514 refused 0+0 settle 83.1/154.4 slow 4436 late 9.7/14.4 cores 16.7/4.5/5.0
panic steal 4 order 123.0/685/742/810 call 16916/18493 refused 0+0 unpl 316918 settle 48.6/108.6 slow 1289 late 22.5/14.4 cores 15.3/3.4/4.2 liq 193.4/779
```

The host got busier from the fourth run on. The last `panic` lost only 4 s to it, so we cannot blame the host for its 685 ms, and did not find the cause.

## Once each, at `70f630ac`

```text
backlog steal 2 order 79.0/2872/3039/3082 call 1925/5678 settle 48.3/521 late 9.8/39.2 cores 16.3/4.4/4.7 gap 3042 elect 1 rec 32.3/5.5
failover steal 2 order 68.2/117.5/145.6/201 call 1636/2542 settle 45.7/130.9 late 6.9/8.5 cores 16.3/4.5/4.7 gap 168 elect 1 rec 41.6/2.9
crash-day steal 0 order 85.7/201/245/316 call 1711/2611 unpl 209934 settle 54.1/204 late 9.9/15.8 cores 14.4/4.6/5.0 liq 219/640
peak+own steal 0 order 65.0/112.9/118.4/130.6 call 1620/2106 settle 45.4/57.2 late 4.4/5.6 cores 14.3/4.5/4.7
real-vaults steal 9 order 72.4/131.8/149.6/188.9 call 2154/9564 settle 75.7/102.3 late 7.5/9.8 cores 16.1/4.5/4.8
secured-loans steal 12 order 73.8/134.8/168.3/221 call 1633/2117 settle 56.8/131.9 late 8.3/11.5 cores 16.3/4.6/4.9
vault-storm steal 8 order 68.9/119.8/131.7/155.3 call 21012/37315 settle 74.7/112.7 late 3.0/8.3 cores 13.1/2.6/1.9
surges steal 21 order 124.8/391/476/579 call 5591/8960 settle 48.6/417 late 80.7/30.1 cores 14.6/5.5/6.9
frozen-leader steal 1 order 67.7/359/457/492 call 1681/3062 settle 38.2/5009 late 5.1/7.0 cores 13.3/4.6/4.8 gap 451 elect 2
mass-reconnect steal 1 order 106.5/2552/3087/3822 call 1901/4531 settle 51.1/458 late 56.2/87.2 cores 14.0/5.7/6.4 byst 329/501
call-flood steal 0 order 66.5/115.1/128.3/157.4 call 1949/14572 settle 8.6/117.0 late 2.4/5.8 cores 8.3/4.2/4.4 gap 129 elect 1 rec 3.6/4.5
rebuild steal 10 order 69.0/117.9/146.2/201 call 1626/2036 settle 6.7/554 late 3.3/6.4 cores 13.5/4.6/4.8 gap 195 rec 46.8/3.1
thin-margin steal 6 order 76.8/138.7/175.7/240 call 1644/2132 refused 0+447 of 9002470+450751 rej 307306 margin + 188384 stale unpl 1034 settle 50.1/76.1 late 8.3/10.5 cores 15.4/4.8/5.0
crowd steal 10 order 176.6/393/509/748 call 12524/18596 settle 45.7/508 late 155.8/173.3 cores 13.5/7.2/7.7
huge-makers steal 0 order 66.5/116.4/120.0/126.7 call 1558/2049 settle 32.7/42.7 late 2.1/2.8 cores 12.8/1.5/1.7
hot-programs-2x steal 3 order 67.2/116.2/125.9/150.0 call 28385/41062 refused 0+125017 of 8998214+900641 settle 59.3/89.4 late 5.5/6.3 cores 13.4/4.8/5.3
overload steal 4 order 389/744/806/817 call 3597/5709 refused 45628195+7393 of 63528455+329840 settle 47.5/681 late 13.3/17.3 cores 17.5/3.9/5.0
stampede steal 2 order 109.7/3505/4460/5453 call 1800/7516 refused 3322349+61191 of 9298365+200260 settle 22.5/100.5 late 776/791 cores 9.6/5.8/6.1 byst 2042/2714
core 9c2c41f steal 0 order 69.0/135.6/163.1/228 call 1612/2089 settle 51.8/75.4 cores 10.6/3.7/4.4
core steal 1 order 65.3/112.9/116.8/132.8 call 1620/2058 settle 34.1/49.2 late 4.4/5.3 cores 14.0/4.6/4.8
core 9c2c41f steal 0 order 67.4/131.9/146.1/162.6 call 1599/2077 settle 47.6/65.1 cores 10.7/3.6/4.2
core steal 1 order 64.9/113.0/122.5/140.9 call 1620/2057 settle 33.5/46.5 late 3.5/5.4 cores 12.9/4.4/4.6
```

## Earlier, at `c59e15a3`

### Beside 0.4.0

That build was `c59e15a3`. It took turns with 0.4.0, with the same `spins_per_us`. Each figure is one run, in order.
No run left a request unanswered, and no check found a broken promise. In a run with a star, the host took 40 s of processor time or more away.

| Scenario | Measure | `c59e15a3` | 0.4.0 | Goal |
|---|---|---|---|---|
| `peak` | Order p99, ms | 121, 120, 147* | 203, 5,581*, 151 | 110: **missed** |
| | Its median | 70, 70, 80* | 98, 111*, 84 | |
| | Its p99.9 | 134, 131, 190* | 258, 6,098*, 182 | 120: **missed** |
| | Call p99, s | 2.08, 2.08, 3.54* | 6.76, 33.9*, 2.43 | 2.5: met in two |
| | Operations refused | None | 0, 3.3%*, 0 | None: met |
| `hot-programs` | Order p99, ms | 137, 136, 140 | 151, 1,801*, 142 | 115: **missed** |
| | Call p99, s | 5.6, 11.6, 5.8 | 31.7, 60.3*, 29.4 | 2.5: **missed** |
| | Refused | None | None | None: met |
| | Cores of all replicas | 16.9, 15.7, 16.5 | 12.9, 12.9, 12.4 | |
| `panic` | Order p99, ms | 272, 350, 258 | 1,624, 1,719, 1,133 | 150: **missed** |
| | Operations refused | None | 12.4, 2.7, 7.1% | None: met |
| | Call p99, s | 14.0, 16.4, 14.7 | 19.5, 20.8, 20.4 | 2.5: **missed** |
| | Calls refused | None | 3.4, 1.0, 1.9% | None: met |
| | Longest from a price to its last liquidation, s | 0.56, 0.56, 0.53 | 1.97, 1.94, 1.30 | 0.5: **missed** |

Each build used its own load generator, whose lateness is part of the waits. `c59e15a3`'s is cheaper, so [part of the gain at peak is the generator's](first-figures-of-the-stages.md).

These ran once each, without 0.4.0 beside them. All **missed** their goals:

| Scenario | Order p99, ms | Goal | Call p99, s | Refused |
|---|---|---|---|---|
| `crash-day` | 223 | 125 | 2.10 | None |
| `surges` | 255 | 125 | 2.50 | None |
| `thin-margin` | 139 | `peak` + 3 | 2.10 | 436 calls |
| `real-vaults` | 137 | 115 | 6.6 | None |
| `peak-web` | 2,391 | `peak` + 10 | 20.3 | 1.2% of operations |

One such machine [has too few cores](peak-on-sockets.md) for `peak-web`.

### On separate machines

The same build ran on five replicas of 8 cores, and eight gateways and eight load machines of 4. Their hosts took up to two fifths of a machine's time away, so [these runs](separate-machines.md) show little about speed.

| Scenario | Result | Goal |
|---|---|---|
| `peak` | Order p99 190, 412 and 200 ms. One run of 0.4.0 gave 152, and the null venue 109 | Within 8 ms of the null venue: **missed** |
| `climb` | 1.5 million operations a second within 200 ms, and about 2 million at most | 5 million: **missed** |
| Peak load in three sites, losing the leader's site and then two replicas' power | No promise broke. Some of the lost site's clients waited 36 s | No broken promise: met |

### The parts alone

These are from another EPYC (family 26) that other work kept busy, so they vary by a fifth. The engine's come from `cargo run --release -p kestrel-bench --example alone -- SCENARIO`.

| Measure | `c59e15a3` | Goal | Method |
|---|---|---|---|
| The engine's throughput on four threads, against 0.4.0 | 2.1 times | 5: **missed** | [Stages](staged-engine.md) |
| The same on one thread, with takers held | 1.0 to 1.5 times | 1: met | The same |
| Its time for an operation where a market does not hold takers, against 0.4.0 | 1.3 times | 1: **missed** | [Shards](sharding-the-state.md) |
| Memory, with 30 million resting orders | 99 bytes an order | 120: met | The same |
| Settling's time against 0.4.0, in `peak` and `hot-programs` | 0.57 and 0.51 | 0.33 and 0.3: **missed** | [Settling](agenda.md) |
| The engine's time for a signed action of 1 and 20 orders, against a native one | 2.1 and 1.7 times | 1.5: **missed** | [Stages](staged-engine.md) |
| A gateway's time for those, against recovering the signature | 2.3 and 3.5 times | 1.6 and 2.5: **missed** | [Sockets](socket-api.md) |
| The age of trades at p99, on 100 sockets | 48 to 86 ms | 150: met | The same |
| The gap when the leader's site is lost, 70 ms away, under light load | 0.63 to 0.68 s | 1: met | [Sites](sites.md) |

Until rules 5 are activated, or while any open market does not hold takers, one thread runs all requests. That path is slower than 0.4.0's.

### Not measured on that build

At a slightly earlier commit, `failover` had a gap of 181 ms, which meets its goal. Its killed replica [was level after 48 s](catching-up.md), which does not.
`overload`, `stampede` and `mass-reconnect` [missed their goals](gateway-admission.md) at an earlier one, and so did [a rolling upgrade at peak load](figures-before-the-stages.md).
No other scenario was timed. The journal has [many of them at earlier commits](figures-before-the-fixes.md), where most goals of speed were missed.
