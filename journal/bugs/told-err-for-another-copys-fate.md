# An order was told `err`, and rested

Found by a test of 0.7.0 from outside.

**How it showed.** A maker sent each order on a logged-on socket and, for safety, to another gateway. When it revoked the logon token, the second copies got "Invalid nonce: too low", and then ran.

**Cause.** The log's word that a request has not run names only its identity. Since rules 7 that word can depend on the copy, and the gateway took it for the fate of its own. A nonce that found no room or allowance was the same case, mended only for nonces far ahead.

**Fix.** One rule in `exchange/fate.rs`: the word is final only if the nonce is spent, or the key is shut out. Otherwise the action is sent again, and after three such words or any failure it gets 504.

**Test.** `an_action_is_not_refused_for_the_fate_of_another_with_its_nonce`.

**Cost.** A nonce that is too low takes a read and a second search more.
