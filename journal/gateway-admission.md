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
