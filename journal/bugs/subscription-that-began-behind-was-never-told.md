# A subscription that began behind was never told

**What happened.** A socket's subscription got the `error` for being behind only after it had once been current. An account's feed whose snapshot took over 5 s,
or a `kestrelStream` from an old cursor, could show old data for as long as it lasted.

**Cause.** The exemption was meant for a client that had asked for old items. It had no end, and accounts' feeds, which take no cursor, had it too.

**Fix.** The exemption is gone. An account's feed is judged from its first batch, and a stream from a cursor has 10 s to catch up.
The native protocol has no such notice for any stream: every item names its block, and the manual now says how to compare that.

**Test.** `a_subscription_that_stays_behind_is_told_though_it_was_never_current`.
