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

## What stands in the way

The window trades one goal against the other. On a busy machine, a 60 ms window gave order p99 between 121 and 152 ms,
but settled fewer calls than arrived, so their p99 grew to 4 to 6 s within the run. With 72 ms and the shorter seal, one
run kept call p99 at 2.4 s and gave order p99 170 ms. Settling a second of calls and matching a block of orders need about
85 ms of one thread's 100 when nothing disturbs it. Five replicas that each plan 900 ms of calls a second, beside the
gateways and the load on the same cores, do disturb it.

Distance makes it worse, since the window counts from the close but the trial starts at the commit. With 30 ms between
replicas (separate machines, 4,000 makers, a 60 ms window), order p99 went from 137 to 173 ms, settling got 24 ms, and calls
queued up to a p99 of 19 s. Cheaper settling of a call is what would help in both cases.
