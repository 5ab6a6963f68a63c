# Narrow links and slow disks

Both make commits slow, and they need opposite cures: a narrow link must be given less, and a slow disk more at a time.
All figures are from single runs of the dev profile on a very busy machine, so the waits are pessimistic.

## Narrow links

Three sites were 30 to 70 ms apart, on real TCP, and makers offered 24,000 operations a second for 40 s. That is about twice what the links carried.

| Links | Build | Terms begun | Acknowledged a second | Longest wait |
|---|---|---|---|---|
| 3% loss | Before | 25 | 5,605 | 36.7 s |
| | After | 0 | 11,610 | 3.5 s |
| Policed at 300 kB/s | Before | 22 | 4,805 | 33.7 s |
| | After | 0 | 12,965 | 2.0 s |

A second run of each gave no term either, and longest waits of 3.9 and 2.4 s. The goal was 2 s. These five changes were measured only together.

1. **Heartbeats and votes have a connection of their own.** A queue with priorities would not do, since the kernel's buffer holds seconds of such a link.
2. **The leader logs only what the links carry,** so a close commits promptly, and the excess waits where cancels can pass it.
3. **A gateway lowers its window's floor** when the leader keeps a queue. The floor was 20,000 operations for each thread, which is many seconds here. The age of requests is no good as the signal, since slow disks raise it without any queue.
4. **A repeated probe never has entries.** Heartbeats now overtake the first copy, and each answer asks for another.
5. **The leader counts as no further from a gateway than by way of a follower.** Probes queue behind requests, so a full link would have moved the lead round. This replaced the freezing of gateways' reports under overload.

For the leader's limit we first thought of the bytes that commit in a fixed time. On paper that collapses once two syncs take longer than that time. Followers therefore say what they have received, apart from what they have stored.
The limit is in force only after an entry has been late, so that a burst on sound links meets no slow start. A follower of 0.6.0 tells only what it has stored, so beside those, very slow disks do count as narrow links.

Each answered heartbeat still brings an empty append while a follower lacks entries, about 5 kB a second. A link below that never drains.

Where the three connections share one bottleneck, the leader's round trips include its own log's queue. With all links shaped to 300 to 450 kbit/s, the lead went round all five replicas 16 times in 135 s.
Ignoring round trips whenever the links are full would keep a leader whose links alone are narrow. So one hand-over is tried, and a successor whose links fill within 10 s counts as near as the nearest follower, until they have had room for 10 s.

## Slow disks

Every sync of every file took the given time longer, under ten orders and fifteen reads a second.

| Sync | Median order before | Reads failed before | Median order after | Reads failed after |
|---|---|---|---|---|
| 100 ms | 0.21 s | 1 of 182 | 0.22 s | 0 |
| 300 ms | 0.97 s, and a third unanswered | 133 of 182 | 0.64 s | 0 |
| 500 ms | None answered in 10 s | All | 1.26 s | 0 |
| 700 ms | None answered in 10 s | All | 1.71 s | 0 |

We expected the log to be the cause. With only the log slow, the medians before were 0.22, 0.69, 1.63 and 2.25 s. The collapse came from the archivist, which noted its confirmations with five syncs,
a second after the last such write had begun, and took one block in between. Counting the pause from the write's end cured the orders. But 38 of 88 reads of history still failed at 700 ms, since the archive stood still for 3.5 s at a time.
The write now goes in steps. A thread of its own would have been simpler to read, but a failed sync there could have been hidden from the archivist's next one.

The leader also stopped logging requests 150 ms after each commit, which is meant for a disk that hangs. It now allows the time that commits usually take.
And a read waited for the last block that any voter had in memory. Whatever a client has seen is on a majority's disks, so it now waits only for stored blocks.

A sync and a half is the floor, since a write waits for the one under way. The rest is the boundary, at which requests wait for the close to commit.
A later run over HTTP did not bear these figures out: with syncs of 300, 500 and 800 ms, the median order took 1.1, 2.1 and 3.5 s, and reads about as long. At 800 ms most reads failed. Native orders under load took 1.0 to 1.2 s at 300 ms. We have not traced that.
Checkpoints sync once for each MiB, so under heavy load such disks will still hold execution up. That was not measured.

### Reads that still fail

A gateway gives a read 2 s, and its two replicas must answer for the same block, which may be one that has yet to commit. We tried a longer wait in the simulator's `SlowDisks`, which slows only the logs and has a hand-over after 10 s.
Six seeds make about 1,100 reads.

| Sync | Failed with 2 s | Of those, before the hand-over | Failed with 6 s |
|---|---|---|---|
| 300 ms | 0 | 0 | Not run |
| 500 ms | 6 | 0 | 1 |
| 800 ms | 75 | 7 | 23 |

So a longer wait is no cure. Clients also leave a gateway whose reads take over 3 s, and the replicas' patience and the gateway's readiness go by the same constant. It was left as it is.
`known_reads_fail_while_all_disks_are_very_slow` asserts the fault. Orders' four syncs were not traced.

## Hand-overs

A successor cannot take back the term that it has begun to store. If the leader gives up meanwhile and logs again, the successor deposes it and then loses the election.

| Option | Verdict |
|---|---|
| The successor asks for votes while it syncs its own | After a crash it could stand twice in one term |
| It goes back to the old term, if nobody has heard of the new one | It breaks the rule that a term only rises, on which sync markers and marks rest |
| **It says that it is syncing, and the leader waits up to 3 s** | Clients wait for that sync, and nothing else changes |

While the other voters store their votes, nobody leads, and gateways refused after 700 ms. Holding longer everywhere would delay the refusals of a real outage. So the old leader goes on saying that it leads, for twice the time that commits have taken.
Our first version did so only on the successor's request for votes. The simulator reordered that behind another message of the new term, and 108 requests were refused.
On processes with syncs of 500 and 900 ms, four hand-overs took one term each and refused nothing. The slowest orders waited 4 and 8 s.
