# A paid transfer that was resent with a weaker token was said to have had no effect

**Found by** an independent test of clients, on processes.

**How it showed.** A `usdSend` of 500 was paid under an owner token. The same body under the account's other token got `err`.

**Cause.** A check by the action's name refused it before the gateway had asked whether its nonce was spent.

**Fix.** Every action that lacks its token takes the same path, which lets a resend find its first answer. The refusal is a 401, which speaks only of that attempt, since the first copy may still be under way.

**Cost.** Such a refusal was a 200 with `err`.

**Tests.** `test_grants_and_calls_need_the_accounts_owner_token_or_the_venues_name`.
