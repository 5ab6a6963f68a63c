# The venue's time

## The problem

A block's time was the leader's wall clock, or the last block's if that was later. We ran `ae043ac` with one
replica 8 h fast under libfaketime, and let it lead for a second. Afterwards a right leader rejected every
price, and every order with an expiry, as expired. The status showed five level replicas.

## Choosing the time

Only the last option was built. The others were reasoned through.

| Option | Why not |
|---|---|
| Followers refuse a close that is far from their clocks, as in CometBFT | It puts clocks into Raft's append path, and a wrong leader then costs an election. |
| A replica with an odd clock exits, as in CockroachDB | With three up and one wrong, the venue stops. |
| Clamp the leader's clock into an interval that a majority shares, as in TigerBeetle | With three up and one wrong, no three of five agree, so orders are refused. |
| The median of the clocks that answer | Two wrong clocks of five become the median once two right replicas are down, or just slower to start. |
| The median, but going on from the last time while missing voters leave a choice | Built. |

With *k* of five heard, the true median can be any of the middle `6 − k` readings. Our first plan was to
coast on the monotonic clock and only clamp to those. But a host whose clock drifts has a drifting monotonic
clock too, and as leader of three it would have carried the venue along inside that range. So the time always
*is* some voter's reading: the median while that is near, and otherwise the nearest allowed one. In the unit
test a replica that runs 10% fast stays within 10 ms of the other two for a minute.

A cold start has no last time. Two fast clocks and a right one look exactly like two right ones and a slow
one, so the only cure is to hear the rest. We wait 500 ms, and only if the first three disagree. A failover
never waits: every replica trades readings all the time, and the test of all jumps and failures of up to two
finds no step without the right time. We did not time failovers with wrong clocks on real processes.

One-way timestamps in peers' notes would have needed no new message. But a process that wakes from a pause
reads old notes as slow clocks, which could now step the venue back. A round trip bounds that error.

While reading the sequencer we saw that requests run at the *last* close's time. A leader that waits for the
time could therefore run expired requests before its next close, so an overdue close now goes first.

## Coming back

| Option | Why not |
|---|---|
| Stand still, as before | Eight hours without expiries, switches or funding, and with marks that never age. |
| Keep running, with a permanent offset | Every client's expiry would be hours in the past for ever. |
| Step back on an operator's command | The operator would only confirm what a majority of clocks says, with the venue locked meanwhile. |
| Step back by itself | Built, and [later replaced](#no-step-by-itself). It changes what a close gives, so it needs rules 2. |

Each stored time needed its own answer; `docs/contributors/replication.md` has the table. Two were not obvious.

- **Programs.** The example lender charges interest since its last stored time. With the time simply set back it
  would charge the same 8 h again, and deployed programs cannot be mended. So programs' time waits at the
  furthest point. That stopped every lock-up for as long as the clock had been wrong; [programs' own clock](#programs-clock) replaced it.
- **Funding** cannot wait like that, since marks and books drift apart without it. The jump paid once, so one
  payment is skipped. That can pay one too few, and never one too many.

The exchange caches the oldest mark's time, on the argument that marks only get newer. A replica that takes a
step back as recorded changes would have kept that cache and diverged, so applying records now refreshes it.

The folders from the run above opened on the new build with `time_ahead` raised. Within 3 s of activating
rules 2 the venue had stepped back, with the fast replica still fast and the gateway three days slow. The
command line then set prices, ordered with an expiry and withdrew under a clock 8 h slow, and armed a switch of
30 s under one 8 h fast that was due in 30 s.

## No step by itself

Stepping back by itself was wrong. Each step made pollers repeat or miss fills, and could shut a wallet out so that it could not even cancel. No fix
inside the step was found in two searches: the times that clients had seen were real. And the usual cause, one bad time server that all hosts share, made two
steps, ahead and back, of which the first fired every dead-man switch. Only the last option was built.

| Option | Why not |
|---|---|
| The leader bounds each close by its own monotonic clock | A new leader does not know how long ago the last close was, so it cannot tell an outage from a jump. Every failover would let a jump in. |
| Each replica smooths the voters' median | One replica that restarts during the error, and then leads, moves the venue alone. Mending that needs a new message. |
| Each replica takes the jumps out of its *own* clock, and the median is of those | Built. It needs no new message, a restart is outvoted like any wrong clock, and an outage needs no special case: monotonic time has passed too. |

- The first plan slewed every difference at 10%. But the simulator's monotonic clocks are up to 25% off, and those would have left right wall clocks behind. So only
  what exceeds half of the time passed counts as a jump.
- A time that is ahead used to gain a millisecond a block. That could now last for hours, in which no mark would age and no switch would fire. It runs at 75%, and
  not at 90%, which a monotonic clock that is 25% fast would turn into a gain.
- A suspended machine looked like a jump, since Rust's `Instant` stops meanwhile. Replicas now add what `CLOCK_BOOTTIME` has gained on it. Reading only that clock broke tools that speed a process up by a preloaded library.
- The checker used to allow a step back in every simulated run with wrong clocks. It now allows one only after the operator's command.

The price is that a venue which began on wrong clocks needs one command, and that this command still has the old step's costs.

## Programs' clock

Waiting at the furthest point was half wrong twice. Five clocks 8 h fast for 3 s stopped programs' time for 8 h,
and the jump itself ended lock-ups and began a new loss budget. A log cannot tell such a jump from an outage.
Only the last option was built.

| Option | Why not |
|---|---|
| Keep the offset after a step back, and run on | It cures the stop, and not the jump ahead. |
| Count a step between closes only if it is under 2 s | A clock that runs ten times too fast passes. |
| Count the smaller of the step and 100 ms | Jitter alone then loses time at every other block. |
| Catch up with Unix time slowly after an outage | Whatever is caught up shortens some lock-up. |
| Log the leader's monotonic clock too | A new entry format, and nobody has that clock across a restart of all. |
| Count blocks | Built. Closes are on a monotonic grid, and missed points are skipped, so it never runs fast. |

The price is that outages do not count, and a date needs its own host call. Our first build counted from genesis.
Checkers that replay clients' records do not know that time, and a quarter of the simulator's seeds failed at once.
So it starts at the first close with an account.
