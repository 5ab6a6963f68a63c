# A revoked key's grant took a later deposit

**Found by** an independent test of keys and custody, on processes.

**How it showed.** A stolen owner's key granted a program a year's `spend`. The key was revoked, and the program then took a deposit of 5,000. An upgrade that such a key had announced ran too.

**Cause.** Neither row named its key.

**Fix.** From rules 6 the key is kept, and both end at the close of the block that revokes it. One from before has no key, so it ends with any owner's key of its account. At first that held only for grants, until an independent test of this fix had an older upgrade run. Ending all grants at each revocation would have been simpler, but would stop jobs that other keys began.

**Cost.** Whoever replaces a key gives its grants and announces its upgrades again. Two new tables.

**Tests.** `a_revoked_keys_grants_end_in_the_whole_family_and_those_of_other_keys_stay`, `an_upgrade_from_before_rules_6_is_called_off_with_any_owners_key` and `an_upgrade_is_called_off_with_the_key_that_announced_it_and_with_no_other`.
