# The check for a rollback kept clients from logging on after an outage

**Found by** independent tests of outages under load, and of quiet clients.

**How it showed.** After an outage of 3 s, only 5,000 to 14,000 of 40,000 makers were back within 20 s. A quiet client never got back while one replica was down.

**Cause.** The check belonged to the connection. Each logon had two archives decode its last block, outside any window, so the archives dropped most reads as late. Each connection also had its own
5 s of patience, but the Rust client hangs up after 3.5 s, so the wait began anew for ever. It arose whenever one archive had the block and another replica was down.

**Fix.** The check belongs to the block. A shard has two such reads under way at most, and remembers the answers. One block's time settles every earlier block that kept pace with it, so a crowd needs
about one read for each pause. Patience is counted from the first question about a block. Two archives that lack a block end the question, without waiting for an absent replica.

Remembering the times from the gateway's own feed would need no read at all. But a gateway can outlive a rollback, and would then vouch for the lost blocks. For the same reason, the answers are
forgotten at each pause, and a last block that is 2 s old no longer passes anybody.

That was not enough on a busy host, where the crowd still took 15 s or more, and 60,000 reads failed. They could only be the look-ups of keys. Each replica answers queries for 10 ms a block, so with thousands waiting
two seldom answer one at the same block, and each new round asks more replicas. A logon now takes the same reply at two different blocks, and gets its head from the feed.

**Cost.** A logon that needs the archives waits up to 100 ms longer.

**Tests.** `a_crowd_that_returns_after_an_outage_shares_a_few_reads_of_the_archives` (1,000 reads before), `a_logon_needs_no_two_replicas_to_answer_at_the_same_block`, `a_client_whose_block_only_one_archive_has_gets_in_while_a_replica_is_down` and
`the_wait_for_archives_that_cannot_answer_does_not_begin_anew_with_each_logon`. `a_gateway_that_outlives_a_rollback_turns_away_only_those_who_saw_lost_blocks` guards the check itself.
