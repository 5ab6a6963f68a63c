# One superseded request made a connected client lose its quotes

**Found by** an independent test of the connectors, three times of three.

**How it showed.** A Rust client with a lease of 8 s sent orders without waiting. Its gateway's answers were held up while three replicas paused for 1.8 s, so some orders
were refused unheard and later ones ran. At the next gateway its resends got `Superseded`. About 8 s later its quotes went as `Disconnected`. Either fault alone was harmless.

**Cause.** The client took any `Superseded` for a forgotten session, drew a new id, and left the old session's lease to run out.

**Fix.** It keeps its session if it has seen a later request run, which explains the refusal. It has always seen that by then, as its account's updates come in order.
A key never forgets a session whose lease runs, so only a restore can now part a client from its lease.

**Test.** `a_request_that_a_later_one_has_overtaken_does_not_end_its_session`.

**Cost.** None.
