# A subscription that began behind was never told

**What happened.** A socket's subscription got the `error` for being behind only after it had once been current. An account's feed whose snapshot took over 5 s,
or a `kestrelStream` from an old cursor, could show old data for as long as it lasted.

**Cause.** The exemption was meant for a client that had asked for old items. It had no end, and accounts' feeds, which take no cursor, had it too.

**Fix.** The exemption is gone. An account's feed is judged from its first batch, and a stream from a cursor has 10 s to catch up.

A native stream was never told at all. The gateway's watchdog now repeats `Subscribed` with the client's own cursor, which earlier clients already accept. A new message lost, since it needs a new version of the protocol.
So did a `Pong` that is not `serving`: the client would move, and lose its place in the queue for the archives.

**Tests.** `a_subscription_that_stays_behind_is_told_though_it_was_never_current` and `a_stream_that_waits_for_the_archives_is_told_that_it_is_behind`.
