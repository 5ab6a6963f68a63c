# A follower on narrow links never caught up

**Found by** an independent test of faults, as a replica that went from 34 to 89 s behind. Repeating it showed a second cause.

**How it showed.** The log took 0.6 Mbit/s, and a follower's links carried one to 2.5 times that. It kept up until it was paused for 6 s, and then fell ever further behind.

**Causes.**

- It took its peers' changes, which needs their blocks, although those came more slowly than the venue made them. It had the log, and could have executed it.
- In some runs it got no log at all. Raft repeats a probe of up to 256 KiB for each heartbeat that is answered, and those copies filled the link for over 40 s.

**Fix.** A replica changes between taking changes and executing whenever its present way has lost 5 s. After three copies of a probe, only one in 32 carries its entries.

**Tests.** `a_replica_catches_up_if_either_way_gains_ground`, `blocks_that_come_slower_than_they_are_made_are_not_awaited_for_ever`,
`a_follower_whose_answer_is_slow_to_come_is_not_sent_the_same_entries_over_and_over`.

**Still open** where fetching just keeps up: in four of six runs the follower was still 6 to 12 s behind after 40 s (`known_replica_whose_fetching_just_keeps_up_stays_behind`).
Asking 1.5 times live speed of fetching mended that in a unit test. On an overloaded machine it passed only one real run of four, which shows nothing, so it was not kept.
