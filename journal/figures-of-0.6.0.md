# What the fixes of 0.6.0 cost in speed

[The manual](../docs/performance.md) sums these up, and gives the commands and hardware. The builds took turns on a machine that ran nothing else, but whose host had other tenants.
Steal is the seconds of processor time that the host took away. Order waits are the median, p99 and p99.9, in ms. No run broke a promise or left a request unanswered.

| Turn | Build | `peak`: steal | Orders | Call p99, s | `panic`: steal | Orders | Call p99, s |
|---|---|---|---|---|---|---|---|
| Warm-up | `943f646c` | 7 | 83, 175, 224 | 3.5 | 8 | 119, 505, 603 | 16.0 |
| | `90d99cb7` | 4 | 74, 140, 167 | 2.1 | 0 | 92, 232, 338 | 11.7 |
| 1 | `943f646c` | 0 | 67, 116, 124 | 2.1 | 98 | 127, 482, 565 | 19.6 |
| | `90d99cb7` | 315 | 172, 469, 628 | 22.8 | 27 | 99, 317, 435 | 16.0 |
| 2 | `943f646c` | 19 | 94, 265, 343 | 5.1 | 37 | 108, 517, 568 | 16.5 |
| | `90d99cb7` | 5 | 77, 136, 157 | 2.1 | 10 | 105, 421, 496 | 15.0 |
| 3 | `943f646c` | 2 | 67, 116, 123 | 2.1 | 0 | 94, 232, 298 | 12.6 |
| | `90d99cb7` | 3 | 73, 133, 160 | 2.1 | 0 | 95, 236, 271 | 13.8 |

Only the first `panic` of `943f646c` refused anything: 11,706 operations and 73 calls, on memory that nothing had touched.

Without steal, `panic` is level. `peak` may have become slower: its quiet runs gave 133 to 140 ms against 116. But they had a little more steal too, and `943f646c` reached 175 ms with 7 s of it.
An earlier three turns, at `4a4cfdd2`, gave 117, 117 and 120 ms for `peak`, against 139, 121 and 124 for `943f646c`. So any cost came after that commit. It was not looked for.
