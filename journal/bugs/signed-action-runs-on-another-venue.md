# A signed action ran on any venue that knew its wallet

**Found by** a trial of the documents' limits.

**How it showed.** A wallet had accounts on two venues. A body that it signed for one bought on the other too.

**Cause.** Clients sign for Hyperliquid's networks, so nothing in a signature names a venue.

**Fix.** Under rules 4 an action [must name its account](../naming-accounts.md), by a token or by `vaultAddress`.

That first spared everybody who may read all accounts. With `--public-accounts` that is anybody, so a stranger could still bring a body from elsewhere. The flag now only shows accounts.

The operator's token was spared too, so whoever ran a dashboard with it could replay any customer's action. Since 0.7.0 it only reads, except on the gateways of `kestrel up`, as `test_the_operators_token_only_reads` shows.

**Still open** for that sandbox, and for programs on the machine of a gateway with `--local-accounts`. Those exist so that a bot needs nothing but a URL.
Two such venues that know one wallet get the same bytes in the same state, and neither hears of the other. So whatever makes the first accept a body makes the second
accept it too, and no rule can refuse only the replay. Refusing both is what a gateway without that flag does. A list of used bodies that a machine's venues share lost: it would
hold for no venue on another machine, and would still run the body wherever it came first.

Under rules 5 an account whose clients set `vaultAddress` can [refuse all other actions](../owners-permissions.md#bound-actions), which closes this for it.

**Tests.** `test_an_account_can_refuse_all_that_is_not_signed_for_this_venue`, `test_an_action_counts_only_where_its_account_is_named`, `test_showing_accounts_to_anybody_lets_nobody_replay_another_venues_action`, and `tests/known/signed_action_runs_on_another_venue.py` for what is open.

**Cost.** A remote bot must have its token in the URL, or sign its account's address, also under `--public-accounts`.
