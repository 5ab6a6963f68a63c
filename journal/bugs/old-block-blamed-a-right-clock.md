# After a restore, a gateway that was behind used up right nonces

**Found by** an independent check of clients' records under faults.

**How it showed.** Within a day of a restore, a cancel reached a gateway whose last block was over 5 s old. It got `err`, which blamed the bot's clock, and its nonce was spent.

**Cause.** Nonces that are over 5 s ahead are barred then, and the gateway judged that by its own last block.

**Fix.** Before it bars any nonce, it waits for a new block and judges by that. Reading the present is not enough, since after an outage the newest block is old too.

**Test.** `a_gateway_that_stayed_up_serves_nothing_from_its_caches_and_runs_no_old_body_again`.

**Cost.** Two queries and a block's wait for a nonce that looks out of range.
