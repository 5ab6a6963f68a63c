# A read token let in another venue's call, grant or hand-over

**Found by** reading which of a wallet's actions need an owner token.

**How it showed.** An owner's wallet signed a `kestrelCall` with a `spend`, and named no venue. Whoever had a read token of its account could send that body here, and the money moved. `kestrelGrant` and `kestrelManage` were let in likewise.

**Cause.** The gateway asked for an owner token by a list of the actions' names, and these three were not on it.

**Fix.** It also asks for one whenever an action's operation is one that a trader's key may not send. That is the engine's own table of roles, so cancels and pauses need none, and a new operation cannot be forgotten.

The check begins with rules 5, because gateways of 0.4.0 know no owner tokens. A body whose nonce is spent is sent as expired. Otherwise the resend of a call from before the activation would be told that it had no effect.

**Still open** for a call without a `spend`. Its program is told that an owner sent it, so it can pledge shares in a vault. Refusing those would stop every bot that makes any call with an owner's wallet. Running them as a trader's calls needs a new operation.

**Tests.** `test_a_call_that_spends_and_a_grant_need_an_owner_token_or_the_venues_name` and `an_owners_wallet_and_token_run_its_program_until_it_is_handed_over`.
