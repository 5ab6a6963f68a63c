# A rejected quote pulled a restarted maker's quotes

**Found by** an independent test. The record check had shown it before, and was changed to excuse it, in the belief that the engine armed no lease for an expired request. Nobody had tried that on the engine.

**How it showed.** A gateway woke with a quote of a session whose lease had ended. The quote was rejected as expired, and yet the quotes of the maker's new session went at the next close.

**Cause.** An ended lease was made due again by what a request asked for, before any check. So a quote without margin, or one in another market, did the same. The model had the same rule.

**Fix.** Under rules 7 it goes by what the request did: the lease is due again only if a quote was placed in its markets. A shard leaves such a session's requests to the matching thread, since only there is it certain that a post-only order stays.

Rejecting every quote of such a session would be simpler, but clients may rely on the documented acceptance. That was not built.

**Test.** `only_a_quote_that_is_placed_makes_a_lease_that_has_ended_pull_again`, which also shows the fault under rules 6.
