# A resent renewal was acknowledged although its lease was gone

**Found by** an independent test of makers that reconnect.

**How it showed.** A connection broke with a renewal unanswered. The maker resent it, got `Done`, quoted and died. The quote stayed for good.

**Cause.** The first connection's end deleted the lease, whereas one that runs out is remembered. The resend only fetched its first answer, and the second connection's end found nothing to end.

**Fix.** Under rules 6 a lease ends in one way, and is remembered until its session gives it up. So the session's quotes are pulled until it renews. Reviving a lease now counts towards the rate limit, as taking it anew did.

**Cost.** A session that goes on without its lease after a disconnect must give the lease up first.

**Tests.** `a_session_that_was_cut_off_keeps_no_quote_until_it_renews_its_lease`.
