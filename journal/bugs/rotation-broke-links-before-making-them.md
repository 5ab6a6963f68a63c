# Rotating certificates broke links before it made new ones

**Found by** an independent test with three sites 150 ms apart, on a crowded machine.

**How it showed.** In 8 of 12 steps of a rotation, orders got 503 or 504: 1,204 of 3,825, with 11 elections. Between the steps there were none.

**Cause.** A node ended every link that it had dialled as soon as its certificate or cluster file changed. It was then mute for about four round trips, which is longer than an election waits.
And a link that was dialled again before the other end had its new certificate was cut once more when the old one was retired.

**Fix.** A link ends only when its other end loses its rights. When it is merely out of date, the node that dialled opens another first, and goes on with the old one meanwhile.
The end that was dialled says with a frame of its own that it has a new certificate, so that no link is left to cut at `retire`. Release 0.6.0 is not sent that frame.

**Rejected.** A few seconds' grace for a retired certificate, since a stolen one is withdrawn in the same way. Dialling now and then to see whether the other end has changed, which would have no natural end.

**Cost.** One atomic read for each flush on a link that was accepted. A gateway's feed begins again on the new link, which takes a round trip.

**Test.** `a_link_carries_on_until_its_successor_is_up_whichever_end_is_renewed`.
