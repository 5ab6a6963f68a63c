# On a full link gateways kept changing feeds, and service collapsed

**Found by** runs on separate machines. It was then reproduced on one.

**How it showed.** Four gateways took whole feeds of 30,000 operations a second, which is about 16 Mbit/s from each follower. With each replica's port held to 20 Mbit/s by `tc`,
nothing was acknowledged in time from the eighth second on. The links carried nearly four times the bytes that were needed.

**Cause.** A replica's pulses queue behind its feed. So whichever gave a feed seemed late and was replaced after 80 ms, what it had queued was wasted, and the next had more to send.

**Fix.** Each such change makes a gateway bear four times as long with a late feed, up to 20 s, until none has been late for 2 s. That holds only for a feed that still brings something, and whose replica does not itself say
that it lags. So the first change is as quick as before, and so is leaving a slow replica, which [a fixed pause](../separate-machines.md) got wrong. Feeds are not spread anew while one is late.

At first every change counted, and was remembered for 10 s. An independent test paused two followers twice, and the gateway then stayed 14 s with two on bad links. Now a change counts only if the feed was still flowing
while it was late, and once for both feeds.

| One run of 25 s each, on a crowded machine | Before | After |
|---|---|---|
| Operations refused | 30,801 | 0 |
| Order p99 | 36.5 s | 1.1 s |
| Sent by the busiest replica | 207 MB | 60 MB |

**Test.** `a_gateway_stops_changing_feeds_only_if_their_links_are_full`.

**Cost.** While links are full, a feed whose replica freezes is kept for up to 1 s, where it was 80 ms. The second feed hides that. It was not measured at peak load or on separate machines.
