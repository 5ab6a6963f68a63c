# Changes of keys in a family were acknowledged, and had no effect

**Found by** an independent test of keys and custody, on processes.

**How it showed.** A desk's key was made the master's owner, and stayed a trader in the sub-account, which then lost its last owner. A master's token and agent were revoked in a sub-account, and went on working there. `grant-owner` gave a sub-account an owner that nobody could revoke.

**Cause.** Each change was checked against one account. The copies were made at the close, and their failures were dropped.

**Fix.** From rules 6 a change is checked against the whole family, and refused if it cannot hold there. A sub-account keeps room for the keys that are on their way, and can revoke an owner that its master lacks.

**Cost.** A full sub-account keeps its master from adding keys until one is revoked there.

**Tests.** `a_masters_key_is_refused_unless_it_will_work_in_every_sub_account`, `a_sub_account_cannot_seem_to_revoke_its_masters_token_or_agent` and `a_sub_account_gets_no_owner_of_its_own_and_can_lose_one_that_it_had`.
