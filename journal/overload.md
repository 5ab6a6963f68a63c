# Where the excess waits

## The problem

Consensus can log about three times what the executor can match. In `overload.toml` (6,000,000 operations/s
for 10 s) the log ran a second ahead of matching. Every trial then began after its window, so no call
settled, and the leader lagged enough to hand over to a follower that was no better off.

## Options

1. **Stop reading gateways while the executor is busy** (37bbf8c). It did nothing: whenever the executor took
   its next batch, everything that had piled up on the links went into the log at once. In `headroom` not one
   call settled in 8 s.
2. **Pause the log.** After two lost windows, the next boundary stays open until the executor arrives, and then
   gets its whole window (e939bd5).
3. **Ration after two lost windows.** Forwards wait in front of the log, and enter only as they are executed.
4. **Ration as soon as execution is one block behind**, with 2 kept behind it.

Runs on one busy 32-core machine, one row each:

| Option | Acknowledged in 22 s | Order p99 | Longest gap | Elections | Boundaries that settled calls during the flood |
|---|---|---|---|---|---|
| 2 | 24.1 M | 2.3 s | 1.2 s | 1 | 1 in 4 |
| 2 | 22.9 M | 2.7 s | 1.6 s | 0 | not recorded |
| 3 | 39.3 M, the last 17 s late | 17.0 s | 1.8 s | 1 | almost none |
| 4 | 27.2 M | 1.3 s | 0.4 s | 0 | 9 in 10 |

Option 3 was the wrong guess. Two boundaries is too long to wait: by then the leader had handed over, and
gateways forgive a new leader's lateness for 5 s, so they admitted some 20 million more operations.

## The choice

Option 4. Work that is in the log must be done in order, before any trial; work in front of it costs nothing
yet. With at most 1 MiB admitted and not executed, blocks keep their grid and most windows survive. The wait
is reported to gateways as lag, so they refuse as before.

The bound is in bytes, and a few bytes can cost a lot of matching, so option 2 stays as the guarantee that calls
cannot starve. The bound also caps a rationing leader at 1 MiB for each commit's round trip, which at 100 ms
between sites is still above the peak's rate. That figure is arithmetic, not a measurement.

## Cancels pass the queue

Gateways admitted cancels first, but those then stood in the leader's queue behind half a second of orders, and so did prices. Now the leader takes them out of
the forwards that wait. A request never passes an earlier one of its own account, which keeps every session's order and every cancel behind its order.
Letting all of them go first would let a flood of cancels starve orders, so the two kinds take turns by bytes. Nothing is decoded for this unless forwards are being
rationed. Tests count the order in which requests enter the log. The gain in time was not measured, since the benchmark does not time cancels apart.

## With five staged engines on one machine

One run each on a 32-thread EPYC, without link-time optimisation. No change to admission was tried.

| Scenario | The host took | Millions acknowledged, by the second in which they fell due | Admitted orders |
|---|---|---|---|
| `overload` | 4.1 s | 2.13, 1.14, 1.87, 1.64, 1.57, 1.49, 1.63, 1.87, 1.76, 1.66 | p50 436 ms, p99 1,248 ms |
| `climb`, from 2 million offered | 0.3 s | 2.0 for three seconds; then 1.4 on average up to 3 million, and 1.3 beyond | p50 848 ms, p99 1,334 ms |

`overload` no longer trends down, but single seconds are a fifth below the best, and `climb` falls by a third. So the goal of a tenth is missed. Refusals begin in a flood's first second, and there was no election.

In both, every processor was busy, and runnable threads waited for 55 to 60 more. The load generator and the gateways took 9 to 11 of the 32, most of it for requests that were refused, and the planners 6.
So on one machine the offered excess takes the engines' cores, which no rule of admission can give back. The book also grew from 0.1 to 0.9 GB, [as before](ceiling.md#the-climb-again-and-the-fall-past-it).
Only separate machines can show the venue's own fall. The p99 of a second in the four seconds after the flood came with settling windows of up to 650 ms.

Two more scenarios were run on that machine while it was quiet:

| Scenario | Result | Goal |
|---|---|---|
| The first 66 s of `chaos`, without HTTP clients | 5.6% of operations and of calls refused; the median call waited 1.9 s; after all five had been killed for 1.7 s, the slowest order waited 4.0 s | 7% and 2.5 s: met on this stretch. 2 s beyond the outage: missed by 0.3 s, of which loading takes 0.7 to 1.1 |
| `upgrade`, cut to 75 s | Nothing refused, the longest gap 135 ms, and no second's p99 over 288 ms. The slowest order waited 1,004 ms | No wait over 300 ms: missed |
