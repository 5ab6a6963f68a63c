# When a gateway refuses

## The problem

Past capacity, the excess must be refused at once, the venue must stay busy, and cancels must get through.
But a failover, a checkpoint or a burst must cause no refusal. Capacity is not a constant: it depends on the
operations, the calls and the machine. And only a gateway can refuse, since a request that has been forwarded
may run. [Overload](overload.md) covers the leader's side.

## Options

The first two were ruled out on paper, and not built.

1. **A fixed rate or a fixed number in flight.** Right for one machine and one mix of operations.
2. **Refuse while the oldest request is older than some limit.** At three times capacity, 0.7 s of admitting
   builds 2.1 s of queue before the signal comes. Then everything is refused until it drains, and it swings.
3. **A window that follows throughput.** While the oldest request is younger than 250 ms, admit everything.
   After that, keep in flight what was finished in the best of the last few seconds. The gateway then admits as
   fast as it answers, and the queue holds about a second of work on any machine. A stall of under a second
   at normal load fits in the window, so it causes no refusal.

With the third, `overload.toml` (6,000,000 operations a second for 10 s, on a busy 32-core machine, before the leader
rationed orders) acknowledged 27.5 million of 63.5 million operations and refused the rest on arrival. None went
unanswered, there was no election, each gateway stayed under 470 MB, and p99 was 119 ms again in the third
second after the flood.

## Wrong guesses

- **Cancels had twice the window, shared with other operations.** The 250 ms before overload is noticed can
  fill both. In a test at three times capacity, 19 of 1,000 cancels were refused. Now only cancels count
  against the window for cancels.
- **Refusals fell on whoever came next,** so one client's flood got quiet clients refused. Now a connection
  within an equal share of the window is always admitted.
- **For 5 s after a change of leader, everything was admitted,** so that a new leader 3 s behind would cause no
  refusal. A handover during a flood let in some 20 million operations, which waited 17 s. The window is now
  four times as wide for that time, not endless.

A resend may already have run, so it is never refused for load. It is kept, up to the limit on memory, where
the connection is closed instead.

## Half a second of queue

A second of queue kept cancels waiting and the venue no busier. And the window followed what had been offered, not what the venue can do, so a backlog that was draining
quickly got refusals. Now three times the best fifth of a second counts too, and after a refusal the window is half a second's work.

On the toy venue at three times capacity the queue went from 930 ms to under 550, and a burst of half a second's work from 20 refusals to none. `overload.toml` on one 32-core EPYC, one run each;
the host kept the first run's cores waiting for 23 s, and the second's for 2:

| | Acknowledged, millions | A second of the flood, millions | Order p50; p99, ms | Under 200 ms again after |
|---|---|---|---|---|
| Before | 22.4 | 2.7 falling to 1.3 | 1,402; 2,447 | 6 s |
| Now | 22.6 | 1.4 to 2.6, falling | 616; 1,147 | 3 s |

So throughput still falls past the ceiling. That was not traced again; [earlier](ceiling.md#the-climb-again-and-the-fall-past-it) it was the book, which refused batches' cancels leave to grow.

## Crowds, where the goals are missed

Single runs on the same kind of machine, in which the load generator was itself late by 80 ms to 3.6 s at p99.

| Scenario | Refused | Order p99, ms |
|---|---|---|
| `mass-reconnect`, before and after the change above | None in either | Bystanders 1,009 and 512. Single seconds stay near 500 to the end |
| `stampede`, before it | 2.2 of 9.3 million | Bystanders 4,503; 125 again 6 s after it ends |
| `crowd` for 9 s, with two threads a gateway and with four | None | 462 and 380 |

Checking only 16 logons' signatures a round (2b0d761) was meant to spare bystanders. With it, and the new window, `stampede` had not recovered 14 s after its end, and 5,754 clients
changed gateway where 64 had. Under load a round reads thousands of sockets, so logons probably outwaited their clients. It was taken out, and the window was not run alone there.

A lead that was not followed: the replicas' readers of the archive were busy during `stampede`, and in one `mass-reconnect` 1,688 connections were ended as stuck although no order waited over 4.1 s.
A resend that crosses its own answer in the stream still has its first answer sought in the archive, although the gateway holds that block in memory.

## Crowds again, with the staged engine

Single runs on a 32-thread EPYC (family 25), before and after [the rests](waiting-for-a-core.md). The engine and the load generator changed between them too.

| Scenario | Before | After | Goal |
|---|---|---|---|
| `overload`: millions acknowledged in each second of the flood | 1.9, falling to 0.8 | 2.1 to 0.8; later 1.5 to 2.5, with no trend | Within a tenth of the best: missed |
| Its p99 is under 200 ms again after | 6 s | 1 s | |
| `mass-reconnect`: bystanders' p99, ms | 550 | 340, 500; 231 with planners in the idle class | 300: missed |
| `stampede`: the same | 4,170 | 3,750; 2,390 and 2,624 with the venue's threads at nice -10 | 300: missed |

The later `overload` run and the 500 ms also had those threads at nice -10.

In `stampede` the kernel alone takes 18 of the 32 threads for a million single requests a second, so the venue answers 200,000 to 500,000. Three things lengthened its queue.
Each refusal was a write of its own ahead of the answers, so refusals are now written after them. Nearly half of its requests are cancels, whose window never halved, and on the toy venue a
flood of those now queues for under 550 ms. And the window's floor of 20,000 a thread was a second's work by itself, so it halves too. The last two were not timed on a cluster.

They cannot reach 300 ms. The first second of any surge is admitted on purpose, because a gateway cannot yet tell it from a failover or a crash in prices, in which nothing may be refused.

[Crowds](crowds.md) has what came next.
