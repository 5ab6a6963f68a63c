# A request that waited behind resends was hidden from outages and farewells

**Found by** an independent test with a large maker that changed gateway just as the majority was lost.

**How it showed.** An order that was sent 5 s into an outage got no answer, and traded when the majority returned. A maker that died behind the same resends kept its quotes for its lease's whole time.

**Cause.** [Parking](floods-passed-the-window.md) was added in front of all other handling, as a queue of raw requests. So nothing that looks at requests in flight saw them: not the refusals of an outage, not the last number that word of a connection's end names, not the watchdog, and not the answers that the log brings.

**Fix.** Parking is now the last step. Every request is screened on arrival and becomes a request in flight, with a ticket among its connection's pending ones. A parked one differs only in that it is not yet forwarded and is no load.

Writing the tests showed a second way to the same wrong result, with no parking at all. A connection that ends halfway through its resends has never seen the number of the last renewal, so the venue took word of its end for an older connection's. Under rules 7 a logon learns that number.

An independent test of the fix found a third kind of request that an outage left silent: a resend that had run, and whose first answer was still being sought. So an outage now goes through each connection's unanswered requests, and not through those in flight.

| Option, judged by reading | Why not |
|---|---|
| Admit everything that is parked once the majority is lost | It mends only outages, and lets a flood past the window after each one |
| Keep parked requests in the queue of forwards, marked | One at the front keeps every later slot of that queue alive |
| Let a renewal pass parked resends | A session's requests run in order, so it would supersede them. A renewal that waits too long only pulls quotes, which is the safe side |

**Cost.** Under overload, a new order behind parked resends is refused at once. Before, it was judged at its turn.

**Tests.** Those of `gateway-core/tests/gateway/parked.rs`, and `a_logon_learns_which_request_last_renewed_its_sessions_lease`.
