# Finding room for a master's key stalled matching, or failed for good

**Found by** an independent test of the core, on processes.

**How it showed.** A master with 62 keys and 50 sub-accounts sent 20,000 keys that its last sub-account could not take. Everybody's orders waited 13 s. And once one sub-account had had 4,096 keys, its master could never replace its own.

**Cause.** The check that a new key will work in a whole family looked up each of the master's keys in each sub-account, to keep room for those on their way. It counted as one operation, and included the bound for life. No release had it.

**Fix.** A copy of a master's key needs no room, since the master's own limits bound those. That removes the search. The one look at each sub-account that is left counts towards the rate limit.

**Cost.** A sub-account can have up to 128 live keys.

**Test.** `a_master_replaces_its_key_although_a_sub_account_is_full_and_has_had_all_its_keys`, `a_masters_new_key_counts_for_each_sub_account_even_if_it_is_refused`.
