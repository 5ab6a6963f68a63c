# Elections and the leader's place among three sites

## The problem

With delaying relays on loopback, and sites of two, two and one voters, release 0.4.0 showed four faults. Losing the leader's site at 70 ms stopped
answers for up to 5.2 s, over up to six terms. Half of the hand-overs failed at 100 ms. A leader whose link gained 250 ms, or that ran only 15% of the
time, kept the lead. And after a failover nothing brought the lead back to the gateways, which cost every order one more round trip.

## Measuring

Replicas already ask each other for the time ten times a second, with the asker's clock in the question. That gives round trips for free, also to 0.4.0
replicas. Gateways have them from their probes. We keep the last ten, and use the least and the median.

We first meant to time and route by the sites' names. But a congested switch has no name, and a 0.4.0 file has none at all. So the names serve only the warning and the status.

## Elections

The floor is the 300 ms of silence, a pre-vote and a vote. This is the time until another replica leads, and the terms that took, at worst over 48 layouts and
phases in simulated time (`cargo test -p kestrel-consensus --test sites -- --nocapture`, with small edits for the rows that we did not keep).
The uneven sites are 10 and 100 ms from the lost one, and 70 from each other.

| | 2 ms | 70 ms | Uneven | 150 ms | 300 ms |
|---|---|---|---|---|---|
| The floor | 304 | 440 | 440 | 600 | 900 |
| As before: turns 15 ms apart | 328, 1 | 1,676, 4 | 2,808, 5 | 9,671, 8 | 11,446, 8 |
| Waits that grow by the round trip | 328, 1 | 7,570, 7 | 1,987, 4 | 6,640, 6 | 11,305, 7 |
| The same, and turns that grow by half of it | 329, 1 | 499, 1 | 3,390, 5 | 699, 1 | 1,074, 1 |
| Only withdrawing during the pre-vote | 328, 1 | 464, 1 | 469, 1 | 965, 2 | 2,762, 4 |
| **Withdrawing, and waits that grow** | 328, 1 | 464, 1 | 469, 1 | 624, 1 | 924, 1 |

Longer turns were the obvious cure. They fail when the sites are uneven, since followers then hear the leader's last word at different times and their turns
slide into each other. They also pay for each dead voter's turn. Withdrawing needs no common start: whoever hears of a better candidate before its own pre-vote ends gives up.

Giving way every time lets a candidate that hears no answers stop all elections. Our first limit was one favour for each rival, shared between waiting and withdrawing. That
failed too, as the sound candidates spent their favours on each other while they waited for the deaf one. The two are now counted apart.

On processes at 70 ms, a client went without an answer for 650 to 670 ms in six of six losses, each in one term, and nothing was refused. Gateways hold requests for two round trips longer, up to
900 ms, which keeps the promise of a refusal within a second. Within one site nothing changed: a kill cost 115 ms and a freeze 373 (the worst of three each).

## Hand-overs

A try now lasts 150 ms and three round trips, and begins anew with each commit. We began with two round trips, which was enough on the relays. The simulator
showed a leader with a saturated link, whose successor needed many round trips to get level.

A successor that trailed the commits still made a try fail, and nothing is logged during one. The lead is now offered only to a follower that has stored what committed 150 ms and a round trip ago,
so it catches up while blocks go on. A try also begins anew with each of its gains. With round trips of 300 ms and a successor 1.5 s behind, the gap between blocks went from 1,354 to 1,063 simulated ms.
The floor is three and a half round trips: the offer, the votes, the first entry and the first close. The two rules were not measured apart.

## Where the lead goes

We considered comparing the waits that clients really have. But that is known only for the present leader, so every comparison would be an experiment on clients.
The sum of round trips and pauses is known for every voter at once.

The danger is a busy machine, where leading itself lengthens a replica's queues, so that the lead would go round for ever. Hence the leader's least against the others' median,
the allowance of four times the followers' pauses, five verdicts in a row, and rests that double. We left execution lag out of the sum, because it is at its noisiest
at peak, and two older rules already cover it. Pauses are gaps of over 30 ms between the orderer's steps. How late it wakes would have been finer, but a leader
asks to be woken five times as often, and so sees more of the same stall.

| On processes, one run each | The lead moved after | Terms | Refused |
|---|---|---|---|
| The leader runs 15 ms in every 100 | 5.0 s | 1 | 0 |
| Its links gain 250 ms | 6.7 s | 1 | 0 |
| It is 70 ms from the gateways, and its hold is ended | 1.0 s | 1 | 0 |

An operator's hold lives in the leader's memory, and travels with the hand-over. In the log it would have needed new rules, and it should end with the leader anyway.

## Left open

A leader's window for calls ends 85 ms after the close, and opens at the commit. With a majority 70 ms away only a third of it is left.
