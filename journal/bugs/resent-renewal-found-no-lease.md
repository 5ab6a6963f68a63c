# A resent renewal was acknowledged although its lease was gone

**Found by** an independent test of makers that reconnect.

**How it showed.** A connection broke with a renewal unanswered. The maker resent it, got `Done`, quoted and died. The quote stayed for good.

**Cause.** The first connection's end deleted the lease, whereas one that runs out is remembered. The resend only fetched its first answer, and the second connection's end found nothing to end.

**Fix.** Under rules 6 a lease ends in one way, and is remembered until its session gives it up. So the session's quotes are pulled until it renews. It keeps the number of the connection's last request too, so a renewal that arrives after word of the end revives nothing. Reviving a lease now counts towards the rate limit, as taking it anew did.

**Cost.** A session that goes on without its lease after a disconnect must give the lease up first.

**Tests.** `a_session_that_was_cut_off_keeps_no_quote_until_it_renews_its_lease`, `a_quote_and_a_renewal_that_word_of_their_connections_end_has_overtaken_do_nothing`, and the generated `test_no_quote_of_a_maker_that_is_gone_fills`.
