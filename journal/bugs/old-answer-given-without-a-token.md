# An action that ran with a token gave its answer to a caller without one

**Found by** an independent test of the connectors.

**How it showed.** A signed body that had run under a token's URL was posted to the bare one. It got its `oid`, size and price.

**Cause.** The [fix for resends across the activation](activation-denied-an-action-that-ran.md) looked up any spent nonce, whenever it had run.

**Fix.** Such an answer is given only if its block is from before rules 4.

**Test.** `test_what_ran_with_a_token_tells_nothing_without_it`.

**Cost.** A gateway that has no replica's status yet answers such a resend with 503.
