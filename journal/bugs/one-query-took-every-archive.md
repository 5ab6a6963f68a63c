# One query took every replica's archive

**Found by** a test of 0.7.0 from outside.

**How it showed.** A customer used one client id 200,000 times, and asked for that id's story 5,000 times in one query. For 20 s nobody could log on to FIX or read fills, on any replica, although the asker had been told `unavailable` after two. A busy maker did the same by logging on.

**Cause.** There were three.

- Each of the id's events was offered to each search, also to those that were done or had yet to begin.
- A look-up never looked at the time once it had started.
- One thread served all look-ups, in the order of their arrival.

**Fix.** An event goes only to the searches that are under way. A look-up that is not over in 25 ms starts again on a second thread, and stops when its answer is no longer awaited. On both threads, the customer goes next that has had the least time.

| Option | Why not |
|---|---|
| A budget of rows, past which a look-up fails | A busy maker's honest query would fail for good, although there is time for it |
| Stop at the deadline, on the one thread | Others have only a second of patience, and the look-up has two |
| Suspend a look-up and go on later | Each kind would need a cursor into segments that can be dropped or rebuilt meanwhile |

**Cost.** A replica has one more thread, and a long look-up does its first 25 ms twice. Long look-ups of two customers still wait for each other, by up to 2 s.

**Tests.** `the_stories_of_one_id_at_many_blocks_are_told_in_one_pass_which_ends_once_it_is_late`, `a_customer_with_many_lookups_holds_up_another_by_one` and `a_long_lookup_moves_to_the_researcher_which_works_on_it_only_while_it_is_awaited`.
