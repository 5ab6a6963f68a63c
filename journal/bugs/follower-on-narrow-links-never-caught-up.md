# A follower on narrow links never caught up

**Found by** an independent test of faults, as a replica that went from 34 to 89 s behind. Repeating it showed a second cause.

**How it showed.** The log took 0.6 Mbit/s, and a follower's links carried one to 2.5 times that. It kept up until it was paused for 6 s, and then fell ever further behind.

**Causes.**

- It took its peers' changes, which needs their blocks, although those came more slowly than the venue made them. It had the log, and could have executed it.
- In some runs it got no log at all. Raft repeats a probe of up to 256 KiB for each heartbeat that is answered, and those copies filled the link for over 40 s.

**Fix.** A replica changes between taking changes and executing whenever its present way has lost 5 s. After three copies of a probe, only one in 32 carries its entries.

**Tests.** `a_replica_catches_up_if_either_way_gains_ground`, `blocks_that_come_slower_than_they_are_made_are_not_awaited_for_ever`,
`a_follower_whose_answer_is_slow_to_come_is_not_sent_the_same_entries_over_and_over`.

## Fetching that just keeps up

After that fix, the follower was still 6 to 12 s behind after 40 s in four of six runs, because a way that loses no ground was never left.
Asking 1.5 times live speed of both ways would alternate for ever between one that gains slowly and one that loses. So an untried way counts as that fast, and a tried one by the pace that it had.

`a_replica_does_not_stay_with_a_way_that_only_just_keeps_up` shows it. This has not been repeated on narrow links.

## Probes that were lost

Emptying the repeats brought a stall, which was found by reading the Raft library. It passes over an answer that does not advance the follower's log, as that to an empty probe does not. So a follower that had dropped three probes waited 600 ms for the next whole one.
The leader now ends probing on such an answer. `a_follower_that_missed_its_first_probes_is_fed_as_soon_as_it_answers_one` shows it.
