# The feeder took a stream's first backlog for fresh

**Found by** an independent test of the connectors.

**How it showed.** On a slow link, a quote without a time became the mark 7.5 s after its source had sent it in a snapshot.

**Cause.** Unanswered pings date quotes only once the source has answered one, since some never do. The first pong queued behind the snapshot, and each connection forgot what the last had learnt.

**Fix.** The first ping goes before the subscription, and a source that has answered once is known to answer.

**Test.** `a_snapshot_that_was_held_up_from_the_start_is_not_fresh`.

**Cost.** None. A source that sends unasked, ahead of its first pong ever, still looks like one that answers no pings: give `--time`.
