# The baseline of 0.7.0, and what the benchmark hid

## The problem

Studies of 0.6.0 found costs that no scenario showed. Makers quoted good-till-cancel, clients skipped TLS, no node was ever merely slow,
bots began their nonces in the past, and bystanders shared their threads with the crowd. The report did not say what the host had taken, or why calls waited.

The baseline is `ed0ae795`: release 0.6.0, which is `55f14f09`, with the changes below and no other.

## The choices

None of the other ways was built, except where a prototype is named.

| Need | What we chose | What we did not, and why |
|---|---|---|
| Post-only quotes | An order's id decides, as it does its side | A draw would shift each maker's random stream, so the two scenarios would differ in more than that |
| TLS | Gateways listen on `::ffff:127.0.0.1`, which the product does not take for loopback | A prototype had a switch in the gateway and the client. It would not work with older builds |
| Limping | Sleeps of 20 and 30 ms, which drift | A fixed period of 50 ms divides a block, and would always freeze the same part of it |
| Bystanders | Up to 1,000 of the scenario's own makers get a process | All 48,000 of `stampede`'s would fill their own threads. Extra makers would change the load |
| Honest nonces | Each thread times 200 ms of signing, and time zero is named that far ahead for all of it | Signing during the run would take cores from the venue |
| Large bots | Their wallets take turns on one socket | A socket for each lets a cancel overtake its order. An account for each would make the busiest account lighter |
| Why a window ended | A stage among the replica's timings | A new field would change the status's format |
| The critical path | CPU time, with shared tasks dealt onto free cores, as in the prototype | Wall time on a shared host swings by more than most changes gain |

One socket has a cost. A gateway checks signatures faster only while one wallet signs many in a row, so a large bot's cost about twice as much.

The first replay of the seal went on until the last call had settled. With a slowdown of 300, empty blocks took over 100 ms, no window ever
opened, and it never ended. It now stops a minute after the load.

## Every run

They ran in the order of their numbers, on one 32-core AMD EPYC virtual machine of family 25. All were checked. None broke a promise or left a request unanswered.
"Stolen" is the processor time that the host took in the timed run. "Spins" is the measured `spins_per_us`. "Late" is how late the generator sent and read at p99.

| Scenario | Run | Stolen, s | Spins | Order p50, p99, p99.9, ms | Call p99, s | Operations and calls refused | Cores: replicas, gateways, all | Late, ms | Windows |
|---|---|---|---|---|---|---|---|---|---|
| `peak` | 1 | 191.4 | 84 | 163, 1,293, 1,591 | 19.1 | 2.2%, 1.1% | 14.1, 4.1, 27.1 | 168, 170 | 4 done, 6 timeout, 15 ceded, 5 missed |
| | 7 | 2.2 | 111 | 80, 147, 192 | 2.1 | None | 16.9, 4.6, 26.9 | 15, 20 | 29 done, 1 timeout |
| | 12 | 6.3 | 114 | 81, 174, 225 | 3.8 | None | 16.8, 4.6, 26.8 | 20, 23 | 23 done, 6 timeout, 1 ceded |
| `peak-tls` | 2 | 198.9 | 82 | 508, 1,827, 2,509 | 25.6 | 0.7%, 0.2% | 13.4, 4.7, 27.9 | 591, 932 | 3 done, 1 timeout, 14 ceded, 12 missed |
| | 8 | 0.5 | 111 | 94, 241, 414 | 2.4 | None | 16.6, 5.5, 28.0 | 51, 56 | 22 done, 8 timeout |
| | 13 | 10.5 | 107 | 108, 260, 349 | 9.2 | None | 16.3, 5.5, 27.9 | 64, 80 | 9 done, 5 timeout, 16 ceded |
| `peak-post-only` | 3 | 151.1 | 81 | 123, 263, 330 | 18.3 | None | 13.9, 4.4, 26.5 | 53, 61 | 2 done, 27 ceded, 1 missed |
| | 9 | 1.1 | 103 | 69, 126, 149 | 2.1 | None | 16.2, 4.6, 25.9 | 9, 11 | 30 done |
| | 14 | 0.8 | 111 | 70, 130, 154 | 2.1 | None | 16.5, 4.5, 26.0 | 9, 11 | 30 done |
| `peak-limp` | 5 | 1.1 | 114 | 84, 158, 177 | 10.7 | None | 14.3, 4.5, 23.9 | 8, 11 | 2 done, 6 timeout, 22 ceded |
| | 16 | 4.0 | 115 | 104, 219, 258 | 27.6 | None | 11.1, 4.7, 21.2 | 3, 6 | 2 done, 10 timeout, 11 ceded, 7 missed |
| `all-web-tenth` | 4 | 0.4 | 79 | 64, 112, 136 | 2.1 | None | 3.7, 5.8, 10.7 | 4, 15 | 30 done |
| | 15 | 0.4 | 121 | 63, 111, 147 | 2.1 | None | 3.7, 5.4, 10.1 | 2, 15 | 30 done |
| `panic` | 10 | 1.0 | 126 | 99, 274, 363 | 14.6 | None | 15.0, 3.2, 22.0 | 9, 10 | 7 done, 22 ceded, 1 missed |
| | 18 | 0.5 | 100 | 103, 471, 577 | 13.2 | None | 15.3, 3.2, 22.5 | 10, 12 | 7 done, 21 ceded, 2 missed |
| `thin-panic` | 6 | 3.3 | 126 | 132, 1,300, 1,496 | 13.9 | 15%, 49% | 15.8, 3.2, 23.0 | 13, 12 | 7 done, 4 timeout, 12 ceded, 7 missed |
| | 17 | 0.5 | 114 | 168, 1,439, 1,582 | 13.5 | 4.0%, 46% | 15.7, 3.1, 22.8 | 13, 14 | 7 done, 3 timeout, 14 ceded, 6 missed |
| `climb-post-only` | 11 | 1.2 | 107 | 378, 963, 1,031 | 21.8 | 70%, 6.4% | 19.0, 3.7, 28.0 | 137, 17 | 3 done, 2 timeout, 18 ceded, 9 missed |
| `climb` | 19 | 27.5 | 101 | 439, 1,011, 1,074 | 22.8 | 69%, 6.2% | 18.1, 3.8, 27.9 | 459, 28 | 5 done, 2 timeout, 11 ceded, 14 missed |
| `stampede` | 20 | 0.8 | 116 | 111, 3,343, 4,270 | 6.9 | 35%, 29% | 10.1, 5.6, 21.7 | 555, 546 | 20 done, 4 ceded, 4 missed |

The host took a fifth of the machine in the first three runs. They came just after 60 GB of memory had been touched and freed, which may be the cause.

## What they show

- **TLS** costs the gateways a fifth more, and the generator an eighth. That fills this machine, so the p99 is partly the generator's.
- **`peak-post-only` is quicker than `peak`,** which we did not expect. It has 1.05 million fills against 1.65, since quotes that would cross are rejected. So it is no test of the cost of post-only quotes.
- **`climb-post-only` is that test.** At a million operations a second, each second's p99 is 127 to 292 ms, against `climb`'s 118 to 136. It refuses from 1.5 million on, which `climb` still carries, at 334 to 697 ms. Past their ceilings both fall to about 0.9 million.
- **A limping leader costs calls most.** Run 5 had one election and run 16 none. In both, nearly every call slipped.
- **`all-web-tenth`** takes the gateways 180 to 190 µs an action, feeds and native calls included. The whole would need about 55 cores of them.
- **In `thin-panic`,** over nine in ten of the refused calls lacked margin, and 7 to 8% of the operations were rejected for that. Every refused operation met overload. From a price to its last liquidation took up to 1.3 s, against 0.5 and 0.8 s in `panic`.
- **`stampede` does hurt bystanders.** We took their wait for the generator's. In their own process, which was 12 ms late at p99, their p99 was 1,156 ms, and a quarter of their operations were refused.
- **`spins_per_us` was measured as 79 to 126 on one machine,** so the calls of one run can compute half as much again as those of another. Runs that are compared must set it in the scenario. 111 is this machine's median.
