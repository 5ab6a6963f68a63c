# A restore left a new sub-account without keys for good

**Found by** the simulator, before release.

**How it showed.** A sub-account was opened by a backup's last entries, and lost its keys. Rules 6 refuse `grant-owner` for a sub-account.

**Cause.** Every key that unsure entries added was revoked, even a copy of a sure one.

**Fix.** A sub-account keeps the keys that its master had before those entries.

**Cost.** None. The master could already take its money.

**Test.** `a_sub_account_that_unsure_entries_opened_keeps_its_masters_keys`.
