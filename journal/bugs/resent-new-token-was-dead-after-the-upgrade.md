# A resent `kestrelNewToken` got a dead token across the upgrade

**Found by** an independent test of the clients during an upgrade.

**How it showed.** A plain `kestrelNewToken` ran at a gateway of 0.5.0, and the same body went again to an upgraded one. The answer had the same id, but a token that got 401.

**Cause.** 0.5.0 makes a trade token of that body, and this release a read token. The venue's answer has only the key's id, so the gateway spelled the token as it would have made it.

**Fix.** The gateway looks the key up, and gives the trade token if that is what was added. If the look-up fails it gives the token that was asked for, since an error would pass for a refusal.
A gateway of 0.5.0 cannot do the reverse, and knows no read tokens anyway.

**Test.** `a_resend_gets_the_trade_token_that_an_earlier_release_made` covers the choice. The whole case needs a gateway of 0.5.0, and was run by hand.

**Cost.** One query for each `kestrelNewToken`.
