# An action that ran with a token gave its answer to a caller without one

**Found by** an independent test of the connectors.

**How it showed.** A signed body that had run under a token's URL was posted to the bare one. It got its `oid`, size and price.

**Cause.** The [fix for resends across the activation](activation-denied-an-action-that-ran.md) looked up any spent nonce, whenever it had run.

**Fix.** The answer to orders is given only if a gateway took them under earlier rules, which shows in their having no mark. Other actions' answers have no fills, and are still given.

Going by the answer's block lost. An independent test showed that an order which was under way at the activation runs after it, and its resend was then told that it had had no effect.

**Test.** `test_what_ran_with_a_token_tells_nothing_without_it`.

**Cost.** None.
