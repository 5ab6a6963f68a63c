# Judging a leader by what orders meet

## The problem

0.7.0 gave heartbeats and clock probes a link of their own, and judged a leader by their round trips. So it no longer saw the links that carry orders.
A leader capped at 60 kB a second kept the lead while most orders were refused. So did one that was 200 ms further from the gateways than its followers, since it counted as no further than by way of one of them.
Both came from excuses that kept the lead from going round under congestion.

## The measure

| Leg | How it is timed |
|---|---|
| Gateway to leader | Probes travel among the requests. They are sampled by the clock, with the age of one that is under way, and the samples outlast a link |
| Waiting for room in the log | The oldest forward's wait, while the links to a majority are full |
| Leader to a majority | From sending an entry until followers say that they have it. No disk has a part in that |

Gateways report to every replica, and followers pass the reports on, since the link to the leader may be the one that fails. Reports have no gateway's name, so each counts once for every replica that it reaches. That left the gateways' protocol as it was.

Only the steady part of the leader's round trip counts as distance. The rest is queueing, of which 100 ms and five times the usual pauses are excused, so a crowded host moves nothing.

## Its own links, or the load?

A follower's links are idle, so nothing shows what they would carry.

| Option | Verdict |
|---|---|
| Never count queues | What 0.7.0 did |
| A follower rehearses with padding | Not built. A policer lets a short burst through, a long one adds to the congestion, and neither covers the gateways' links |
| Compare the waits under successive leaders | Not built. Admission holds them at about the same level whatever the rate, and their noise would move the lead again |
| One try | Stays for good on the second of two broken hosts |
| **Two tries, then one after 2 and every 30 minutes** | Congestion costs two hand-overs |

The count of tries goes from leader to leader, and ends once a successor's links have been no worse than the others' for 5 s.

## What failed

**One gateway's bad uplink passed for the leader's.** A tester showed that it moved the lead at every burst, past an operator's hold, and used up the tries, so that a capped third leader stayed.
The excuse also covered plain distance, and left the lead in a far site. Now what all gateways meet counts at once, and what only some do counts after 10 s, with tries of its own. Distance is never excused.
That doubles the time that two broken hosts can cost, so the simulator's ordeal allows 10 s more than its 25 for each host whose links to gateways are broken.
It needs that also where every gateway finds them broken: in seed 847 two such hosts lead in turn, for 10 s and 15 s. That is not mended.
A venue with one gateway still cannot tell the two apart.

**A hand-over on a narrow link timed out** while the log was still under way. It now waits for that. If after a second the rest would take three more, it tells the successor to stand without it, if that one can win without the leader's vote. Gateways resend the rest.
If only another voter could, the try ends. The simulator's ordeal found one that waited for ever.

**Stepping down when nothing arrives caused elections under congestion.** In the simulator a program's code needs over 2 s on every link. Followers now say when part of a long message has come.
The next leader then stepped down behind the old one's queue, so they also say when an earlier term's entries come. Empty appends can fill such a link for seconds too, so those count while none fails to fit.

**The two hand-overs doubled the longest wait.** Three sites lost 3% of their packets, under twice the load that they carry. These are single runs of the dev profile on a very busy machine.

| Build | Longest wait |
|---|---|
| 0.7.0, with no hand-over | 3.5 and 3.9 s |
| With the tries | 7.8 and 7.3 s |
| A successor starts with a small window if the last leader's links were full, and a queue lowers the gateways' floor | 6.4 s |
| That floor rises slowly after a flood | 6.6 and 3.9 s |
| Bursts of answers behind a queue do not count as speed | 3.7 to 7.8 s in seven runs |
| Gateways resend at four times the pace at which they admitted | 3.1, 4.1 and 4.2 s |

We took the hand-overs themselves for the cause. But the gateways kept 2 to 6 s of queue under any leader, and a hand-over sends that twice. A trace of their windows showed why.
Refusals shortened the queue, the flood counted as over, and the floor went back to 20,000 operations a thread. And a lossy link delivers in bursts, whose best fifth of a second was worth a whole one.
With that mended, the waits still doubled at each hand-over, although the oldest requests go first. They do so within one thread. Each thread sent its whole queue at once, so the last one's oldest waited behind the others' newest.
Our first pacing replayed a whole outage too, so a gateway sat on new requests for a third of its length. It now covers 2.4 s at most, and no outage.
