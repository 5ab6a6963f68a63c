# One superseded request makes a connected client lose its quotes

Open. No fix has been tried, and it has no script here yet.

**Found by.** An independent test of the connectors, three times of three.

**How it shows.** A Rust client with a lease of 8 s sends orders without waiting. Its gateway's answers are held up while three replicas pause for 1.8 s, so some orders
are refused unheard and later ones run. At the next gateway its resends get `Superseded`. About 8 s later its quotes go as `Disconnected`. Either fault alone is harmless.

**Cause.** The client takes any `Superseded` for a forgotten session, draws a new id, and leaves the old session's lease to run out.

**Fix to try.** Change the session only if it is at or below the key's floor, or end the old lease first.
