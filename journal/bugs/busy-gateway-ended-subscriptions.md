# A busy gateway, or a short outage, ended subscriptions

**Found by** runs under load, and an independent test of the connectors.

**How it showed.** Of 500 sockets that subscribed at once, many were told `too many queries are waiting` and closed. So was one that subscribed during an outage of 4 s, with the subscriptions
that it already had. The official SDK never connects again. A stranger who subscribed to unknown coins got others' reads refused. Native watchers lost their streams after a mass reconnection.

**Cause.** A subscription's first queries ran all at once, outside the limit on reads, and any failure of theirs closed the socket. Native subscriptions were refused once 50,000 reads waited, whoever's they were.

**Fix.** A subscription that has not begun has missed nothing, so it tries again for as long as the venue is busy or away. Only 128 read their snapshots at once, and 64 have a coin or cursor checked. A stranger can take only the latter places.
A native connection's first stream is always taken: connections are limited anyway, and `Client` gives each stream its own, in every release.

An independent test of that found that `userEvents`, which has no snapshot, then missed the removals of its wait: just those of the first blocks after an outage. It now begins its stream at the first of them.

**Tests.** `test_user_events_that_wait_tell_what_was_removed_meanwhile`, `test_a_crowd_that_subscribes_at_once_is_served`, `test_a_subscription_waits_for_an_outage_and_ends_no_other` and `a_connections_only_stream_outlasts_a_crowd_that_catches_up`.

**Cost.** A crowd's confirmations come over some seconds, in the order of asking.
