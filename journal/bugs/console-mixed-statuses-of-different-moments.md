# The console mixed statuses of different moments

**Found by** reading the page in Chromium every 40 ms, while a leader and a follower were cut off and three replicas were paused.

| How it showed | Cause | Fix |
|---|---|---|
| Two leaders for 0.6 s, or none after an election | Each row showed its replica's own word, which is up to 250 ms old, and a leader that is cut off learns last | The claim with the latest term is the leader |
| Green for 0.3 s, twice, with the old leader cut off | Its lag was still under a second | A replica in an earlier term than another is behind |
| "In trouble: calls stuck" for 0.3 s after an outage | The calls had waited through the outage, and a replica's old status stood beside its new pulse | Their wait is counted in blocks, and a status counts only if its hashes are recent |
| All hashes stayed at the boundary where one replica was cut off | The boundary that most replicas reported won | Only replicas within one boundary of the newest choose it |

"Calls stuck" came back once in CI. By reading, the status can tell of the outage's end just before the console hears of the first block, from which the two boundaries count. Covering that moment too left `kestrel status` wrong after every outage, and so was a gateway that had started during one.
Now each replica also counts the wait in fast blocks, and outside an outage only that counts. It replaced all of the console's timers for this.

**Limit.** A follower that is cut off shows after about half a second. Until then neither it nor the gateway can tell that from a late block.

**Tests.** `a_leader_that_is_cut_off_is_no_second_leader_and_the_outages_calls_are_not_stuck`, and those of the console's modules `lead`, `agreement` and `trouble`.
