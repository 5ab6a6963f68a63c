# Under 20 minutes of faults at peak load, throughput collapses

The collapse did not recur after the fixes below. The scenario has still not passed, since its HTTP clients gave up.

## Found by

That scenario with `tests/compat/beside.py`, once at 0.3.0 and once at `06c6a70b`. Two small venues and some builds shared the second run's 32 cores.

## How it showed

At 0.3.0 it collapsed after 160 s. At `06c6a70b` it acknowledged 220,000 operations a second over the first 735 s, outages included, and about 600 from 900 s on.
Gateways dropped clients that replicas did not serve, and HTTP readers fell behind the archive. Each load process grew to about 20 GB, and the kernel killed one, so **the run has no verdict**.
One replica's folder passed `kestrel verify` afterwards.

## Cause

These were seen in that run:

- Loading a checkpoint took 1.8 s at boundary 148, 5.5 s at 392 and 8.7 s at 718. Faults come about every 7 s, so later restarts overlapped the next fault. One replica's checkpoint ended with 420 runs, of 416 MB in all.
- The collapse began when all five were killed at 739 s, and one was wiped at 756 s. Outages then lasted long enough to put most clients [behind a gateway's memory](rush-on-the-archives-wasted-their-work.md).
- Each replica held about 12 GB at the end, where a replay of its folder needs 3.1.
- One gateway once ran out of its 20,000 files.

## Fix

Smaller copies of its worst moment showed four faults, each with its own entry:

- [Lagging streams never caught up](lagging-streams-never-caught-up.md).
- [Each resend searched the archives](each-resend-searched-the-archives.md).
- [Sound clients were dropped as stuck](sound-clients-dropped-as-stuck.md), and came back with their resends.
- [Load processes grew without bound](load-processes-grew-without-bound.md).

A fifth of the load, with the first 590 s of faults, passed at `16b25a03`. Its resting orders grew fivefold, which explains part of the slower loads. The replicas' 12 GB are not explained.

The gateway that ran out of files was not reproduced. Clients that are dropped together move to the next gateway, and 40,100 do not fit in one. It then turns the rest away, as it should.

## After the fixes

One full run at `c7e8162e` shared its 32 cores with builds and small venues, at a higher priority than theirs. An earlier start without that priority acknowledged next to nothing, and was stopped after a minute.

| Measure | Result |
|---|---|
| Operations | 360.0 million offered, 323.3 acknowledged, 36.7 refused, none unanswered |
| The last 100 s | Over 220,000 a second, but for one stretch of 20 s |
| Longest gap | 14 s, with 133 elections |
| Peak memory | 4.2 GB a replica, 1.1 a gateway, 1.9 a load process |
| Clients dropped as stuck | None |
| The native checker | No violation |
| `beside.py` | **Failed, with no verdict** |

Three HTTP traders got no answer to `orderStatus` for a minute, and later a reader of history fell behind the archive. Between outages that read took 0.6 to 2.3 s, and those clients wait 2 s.
Whether they would last on a machine of their own has not been tried.

## At `eb6e69d8`

The first 900 s of the 1,200 ran at full load with `beside.py`, and with the faults of the first 885 s. The clients were unchanged. Other work took up to ten cores for parts of the run.

```text
operations    130465421 offered, 90280972 acknowledged (0 rejected), 8844869 refused, 31339580 unanswered; 14781700 fills
calls         6664194 offered, 3895962 committed, 79596 reverted (0 unplanned), 460925 refused, 2227711 unanswered; 3743011 slipped
order wait    p50 103.1 ms, p99 252641.3 ms, p99.9 317685.8 ms, max 381419.5 ms
call wait     p50 28651.5 ms, p99 285245.4 ms, p99.9 368967.7 ms, max 417464.3 ms
cluster       139.3 MB of state, 102 checkpoints, 94 elections, longest gap 232024 ms
order p99 252641.3 ms, 33 violations; THE GENERATOR WAS LATE: at p99 it sent 4142.1 ms and read 24903.7 ms late
```

**The run failed.** All four gateways aborted by themselves between 306 and 313 s, soon after a planned kill of the leader, a follower and one gateway. Gateways that were started again later aborted four more times.
The cause was not known at first, because the report keeps only the end of each backtrace and the logs were not kept. Until then 8.2% of the answered operations were refused.
The HTTP clients could not settle their doubts, so their record was not judged.

A second run kept its logs. A gateway paces its welcomes, and it looked up a connection that had ended while it waited for one. It now passes over such a connection.
The test is `clients_may_leave_while_they_wait_for_their_welcome`. No release had the bug. The long run has not been repeated with the fix.

## The run that passed

With the logon's check for a rollback mended, the unchanged scenario passed at 982133c4, in its only run, on 32 cores that ran nothing else of weight. Of 360 million operations, 314 million were acknowledged, 46 million were refused and none went unanswered. Of 18 million calls, 4.7 million were refused, and the median one waited 29 s. Neither the native record nor that of 29,686 HTTP actions had a violation. There were 135 elections, and the longest gap was 16 s.
