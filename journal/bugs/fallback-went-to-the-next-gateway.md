# A client took an old gateway's protocol to a new one

**Found by** an independent test of the connectors.

**How it showed.** In an outage during an upgrade, clients went round the gateways. Most then never got the events of rules 4, with no error.

**Cause.** [The older protocol lasted](client-kept-its-first-protocol.md) until a logon had succeeded. The old gateway refused that for want of a majority, so the next was at a new one.

**Fix.** It lasts for one connection.

**Test.** `an_older_protocol_is_not_asked_of_the_next_gateway_if_the_old_one_gives_no_welcome`.

**Cost.** One more refused logon at an old gateway, each time round.
