# A read token let in another venue's call, grant or hand-over

**Found by** reading which of a wallet's actions need an owner token.

**How it showed.** An owner's wallet signed a `kestrelGrant`, a `kestrelManage` or a `kestrelCall` with a `spend`, and named no venue. Whoever had a read token of its account could send that body here, and it ran.

**Cause.** The gateway asked for an owner token by a list of the actions' names, and these three were not on it.

**Fix.** It also asks for one whenever an action's operation is one that a trader's key may not send, other than a call. That is the engine's own table of roles, so cancels and pauses need none, and a new operation cannot be forgotten.

**Calls.** We first refused those with a `spend` too. That stopped every bot that deposits as 0.4.0's manual and example show, and did not close the hole: a call without a `spend`
pledged vault shares, which another account then seized. Now every call of an owner's wallet is guarded, but only while its account has an owner token, which no account of 0.4.0 had. That costs such a call one read of the account's keys.

An account without an owner token stayed exposed until [tokens got three kinds](read-token-let-foreign-actions-in.md).

**Tests.** `test_grants_and_calls_need_the_accounts_owner_token_or_the_venues_name` and `an_owners_wallet_and_token_run_its_program_until_it_is_handed_over`.
