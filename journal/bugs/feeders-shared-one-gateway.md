# All feeders used the same gateway

**Found by** reading the code. A test on processes then showed it.

**How it showed.** Every oracle key connected to the first gateway. If that hangs, all feeders are silent until each has given it up, which takes 3.5 s of a mark's life.

**Cause.** A client's home follows from its account, and all oracles have the venue's.

**Fix.** An oracle's home follows from its key's number, which it learns at its first logon. Keys that were added in turn therefore spread evenly. A hash of the key needs no move, but puts three keys on one of two gateways one time in four.

**Test.** `oracle_keys_that_were_added_in_turn_use_different_gateways`.

**Cost.** A feeder may move once, within 4 s of its start. More gateways take the part of the feed that has the venue's account.
