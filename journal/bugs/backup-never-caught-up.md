# The continuous backup never caught up on a shared link

**Found by** an independent test of backups and drills.

**How it showed.** After an outage of 20 s, on a link of twice its rate, the lag kept growing. All five replicas sent each piece.

**Cause.** A watcher stepped in when one round took 2.5 s, and the others followed before its first round had arrived. Each made the rounds slower.

**Fix.** A replica that steps in first puts its name in the head, so the others wait anew. Each change that leaves the backup behind doubles their patience with a shipper that is still heard. A further checkpoint waits up to 90 s for the log.

**Cost.** While the backup is behind, a running shipper that cannot reach the store is replaced after up to a minute.

**Test.** `replicas_step_in_ever_more_seldom_while_that_does_not_help`.
