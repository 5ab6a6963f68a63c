# Where one log stops scaling

## The problem

`headroom` asks for 2,000,000 operations a second with full slow blocks, at an order p99 of 200 ms.
A pass or a miss says little, so `ceiling.toml` climbs to 2,400,000 in steps of four seconds and shows
what gives way first.

Two set-ups were used. *One machine* is a 32-core Xeon that ran everything, with other work at idle
priority. *Twelve machines* are AMD EPYC virtual machines: five replicas of 8 cores, and four gateways
and three load machines of 4. Each figure is one run, and none had a violation.

## First guesses

The generator, the gateways and the log were the suspects, because at this rate they move the bytes.
None of them was the limit. In a profile of `headroom` on one machine (2c7c77a), which acknowledged
1,840,000 operations a second:

| Threads, over all processes | Cores |
|---|---|
| Matching, on five replicas | 4.6 |
| Planning calls | 11.1 |
| Hashing, archive and checkpoints | 4.3 |
| Load generator | 2.6 |
| Gateways' client threads | 1.8 |
| Ordering and writing the log | 0.1 |

Each matching thread was 93% busy, at about 500 ns an operation, and settled nothing. The run also
showed two faults, which were then fixed. No call settled for as long as matching was behind
([overload](overload.md)). And the allocator returned freed memory so soon that the kernel's zeroing
of fresh pages took 9% of the matching thread and a third of the hashing thread.

## The climb

The range of each second's order p99, and the worst second's call p99:

| Operations/s | One machine (a084065): orders, ms | Calls, s | Twelve machines: orders, ms | Calls, s |
|---|---|---|---|---|
| 600,000 | 111 to 155 | 2.1 | 118 to 168 | 2.1 |
| 900,000 | 137 to 159 | 2.2 | 130 to 146 | 2.1 |
| 1,200,000 | 142 to 248 | 4.2 | 145 to 156 | 2.1 |
| 1,500,000 | 203 to 245 | 13.4 | 150 to 156 | 2.1 |
| 1,800,000 | 190 to 216 | 13.5 | 161 to 178 | 2.1 |
| 2,100,000 | 260 to 829 | 12.7 | 141 to 178 | 2.1 |
| 2,400,000 | over 1,000, with refusals | 12.1 | 201 to 262 | 2.9 |

Calls give way first, as they should: matching takes the time that settling would have had. On one
machine, five replicas' planners and matching threads also compete for the same cores and caches.

On twelve machines, two whole runs of `headroom` acknowledged all 59,963,430 operations and committed
all 449,390 calls. Their order p99 was 215 and 339 ms, so the goal was missed, although most single
seconds were under 200. In each run one replica fell about 5 s behind. The bad seconds came together,
and their cause was not traced.

A further climb from 2,000,000 to 4,000,000 was less kind. Orders queued at 2,400,000 (311 to 694 ms),
and refusals began at 2,800,000. From there the acknowledged rate fell, to between 1,100,000 and
2,000,000. The generator was itself up to 840 ms late on its twelve cores by then, so this run does not
show how much of that fall is the venue's.

## What sets it

One matching thread: at most about 2,100,000 operations a second on one machine, and 2,400,000 with a
machine for each replica. At 1,800,000 on one machine, an operation took about 470 ns:

| Share of the matching thread | |
|---|---|
| Starting cache misses ahead | 21% |
| Encoding events | 17% |
| Decoding and dropping requests | 8% |
| Books, margin and the rest | 54% |

The first row's time is mostly spent on the prefetch instructions themselves, which should be free.
The likely cause is address translation, which a virtual machine does twice. That was not confirmed
on bare hardware.

## What would come next

Decoding and encoding are a quarter of the thread and need none of its state. Encoding was elsewhere
at first and was moved back (a6a6375), because events that are freed on another thread made every
allocation a cache miss. Flat events without boxes would let it leave again. Beyond that lies matching
markets in parallel, which gains at most 1.67 times while one market has 60% of the flow, and which
cross margin would have to allow.

## The climb again, and the fall past it

Decoding and encoding did move ([peak-latency](peak-latency.md)). These are two climbs in steps of four seconds at b408b4c, on the
21 machines of [separate-machines](separate-machines.md), where the generator was at most 1.4 ms late at p99:

| Operations/s | Each second's order p99, ms | Worst call p99, s |
|---|---|---|
| 1,500,000 | 114 to 116 | 2.1 |
| 2,000,000 | 116 to 122 | 2.1 |
| 2,500,000 | 124 to 156 | 2.1 |
| 3,000,000 | 124 to 170 | 2.1 |
| 3,500,000 | 161 to 575 | 3.1 |
| 4,000,000 | 202 to 1,298, and refusals begin | 3.2 |

So the ceiling is 3,000,000 within 200 ms, and about 4,000,000 at all. The leader's matching thread still sets it, at about 90% busy. No
other stage passed half a core, planners aside.

Past it, the acknowledged rate still fell, to a mean of 3,000,000 and 3,300,000, with single seconds as low as 2,200,000. We guessed that
[rationing](overload.md) starved the executor, since 1 MiB is now only 20 ms of matching. It does not (`X_RATION` in 99906e0; 6,000,000
a second for 12 s):

| Ration | Acknowledged, millions | Call p99, s |
|---|---|---|
| 1 MiB | 54.4, 55.5 | 3.4, 3.8 |
| 2 MiB | 55.0, 53.3 | 3.2, 3.2 |
| 4 MiB | 43.3 | 9.2 |

The cause is the book. A refused batch takes its cancels with it, and the generator never retries, so their orders rest for good. The
state grew from 0.1 to 1.2 GB in each climb, and matching a larger book misses the cache more. Two controls agree, one run each. At 3,000,000
a second, with nothing refused, a book of 10 million orders already queued (p99 835 ms, against 176 with one million). And a flood on a book of 30
million, which its leak changes less, fluctuated around 3,200,000 from its third second to its twentieth, with no trend.

Nothing was changed for it. In `overload`, two runs acknowledged 4,400,000 and 4,600,000 a second over the flood, and never under 3,600,000.
Refusals began in its first second, admitted orders had a p99 of 1.2 and 1.3 s, and the leader stayed.
