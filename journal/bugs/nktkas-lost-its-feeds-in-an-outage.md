# nktkas traded on without feeds after an outage

**Found by** an independent test of the real clients.

**How it showed.** After 80 s without a majority its orders ran again, but it heard of no fill.

**Cause.** It dropped its socket for want of a `pong`, and the gateway took a new one but could confirm no subscription. nktkas deletes one that is unconfirmed after 10 s on an open socket.

**Fix.** A gateway that has had no block for 10 s refuses new sockets, and nktkas tries again. Closing open ones would cut off the official SDK, which never reconnects.

A socket that opened in the first 10 s of a longer outage still lost its feeds. So a subscription that has waited for 8 s, for any reason, now gets a response that is marked as pending. Confirming it for good at that point lost:
a client may count on missing nothing after the confirmation, whose `kestrelSince` is not known yet.

**Cost.** In an outage a new socket fails, where it used to wait. A subscription that waits for over 8 s gets two responses.

**Tests.** `test_a_socket_is_told_that_its_gateway_gets_no_blocks` and `test_a_subscription_that_waits_out_an_outage_is_answered_meanwhile`.
