# Under rules 5, a disconnect overtook its maker's last quote

**Found by** an independent test of [the leader's head start](head-start-had-holes.md).

**How it showed.** Six native makers each sent a quote as an outage began, and died. All six were filled after it, where 0.5.0 had filled two.

**Cause.** The head start let the `Disconnect` pass, and held the quote. Rules 6 reject such a quote, but rules 5 have forgotten the lease by then, and let it rest.

**Fix.** Before rules 6, a `Disconnect` waits behind the held requests of the session that it ends. Both then go before the other accounts' requests.

**Cost.** Such a maker's quotes stay for the length of the head start, in which nothing matches. At its end the held order of another maker that was cut off can still take them.

**Test.** `before_rules_6_a_disconnect_follows_its_sessions_quotes_and_both_go_before_the_takers`.
