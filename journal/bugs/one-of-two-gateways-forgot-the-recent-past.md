# One of two gateways could not resume a stream that 0.3.0 could

**Found by.** A trial of wrong blocks, whose set-up no longer worked.

**How it showed.** On a busy venue with a small archive, a cursor of 17 s ago got `TooOld`. Release 0.3.0 served it from the gateway's memory.

**Cause.** A busy gateway takes only the accounts that its clients follow, so its last 33 s lack everybody else's.

**Fix.** With at most two gateways, each takes the whole feed by default: it must stand in for the other, and would save only half. With more, the archive serves such a cursor, as far as it is kept.

**Test.** `one_of_two_gateways_takes_the_whole_feed_unless_told_otherwise`.

**Cost.** Up to twice the feed's traffic and work for each of two busy gateways. `--share-from-kib 512` saves it as before.
