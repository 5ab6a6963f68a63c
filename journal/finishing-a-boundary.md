# Finishing a dead leader's boundary

**Problem.** A new leader sealed an open slow block at once, at the last logged count. That was usually 0 or 1 calls, so a leader's
death cost nearly every call a second, and left a backlog that took 3 to 7 s to drain. Under repeated faults
[the backlog never went](bugs/calls-queue-up-under-repeated-faults.md).

## Options

| Option | Verdict |
|---|---|
| Seal at once, and drain faster | It still costs those calls a second, which is over the goal of 2.5 s |
| A budget of work in the seal, in place of a trial | A prototype slipped no call. But it needs a new rule, and cannot bound the reruns of a wrong plan |
| The new leader runs a whole trial | Reasoned only. Orders would wait for the election and then for the window |
| **Followers settle from the close on, and the new leader's trial goes on from there** | Built. The work is done during the election, and the log's entries are those of 0.6.0 |

A follower settles only planned calls, and stops when a leader's longest window would. The seal undoes what goes beyond its count, as it always did.

## What could go wrong

- **A seal below the last `Settle`.** Those calls' output has been put out. The count is therefore the larger of the log's and the trial's.
- **Expired calls.** Calls settle at their close's time. The age of an inherited close is taken from its block's time, and one that is over a second old gets no trial.
  A leader does not begin its own boundary unbidden, since an owed window may be older than that and must check each call.
- **A restore's fork** can follow a tenth close directly, and asserts that no call has settled. So a follower begins unbidden only at a close of the current term. We found this by reading, and no test has reached it.
- **An `Overran` of the old leader.** We feared that it would change the fee of a call that some followers had already tried. It does not: it applies only to whichever call is at the head after the seal.
- **A successor that is behind.** The first version gave its executor 300 ms to report, and the worst gap after a kill rose from under 150 ms to 402 in the tests of elections, whose executor is dead. With 52 ms it was 155.
  A successor now finishes a boundary only if its executor is within five blocks of it.

## Result

Five replicas ran as processes on a very busy host, with 150 calls a second for 44 s. The leader was killed, frozen and cut off three times each, always while settling. These are single runs, side by side, and none broke a promise.

| Build | Calls that slipped, of 6,594 | Call p99, s | Longest gap, ms |
|---|---|---|---|
| Before | 732 | 3.1 | 431 |
| After | **0** | **2.3** | 429 |
| After, with two of the five on 0.6.0, which led for four faults | 290 | 3.0 | 425 |

A first try with 600 calls a second starved the planners on that host. Call p99 was then 22 s before and 16 s after, so this does nothing for a lack of cores.

## In the simulator

An *ambush* waits until the leader logs a tenth close, a `Settle` or a seal, or takes over an open boundary. It then kills, freezes, cuts off, deafens, stalls or replaces that leader, at once or within the entry's commit.
One test runs seeds until all 24 pairs have happened, and random storms have ambushes too. Another counts the calls that slip when level replicas lose their leader: 17 in its first seed before, and none now.
`bugs/seals-below-the-log.patch` plants the first of the dangers above, and the first test catches it.

That second test first showed 108 slips with the change in place. Its calls were so dear that ordinary windows could not hold them, so it measured no failover at all.

## Left open

A leader that freezes for less than an election, but for over 85 ms, wakes to a silent trial and seals it. A successor that is more than five blocks behind still loses the boundary.
