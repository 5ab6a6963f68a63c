# A restore froze an account again, and did not say so

**Found by** an independent test of restores, on processes.

**How it showed.** An account was frozen in the backup and active afterwards. After the restore it was frozen, and nothing listed it. Two-step withdrawals, ceilings, later keys and viewers, and programs' upgrades were undone in the same silence.

**Cause.** A restore keeps the stricter of two states, and reported only what it made stricter than the backup.

**Fix.** States are compared both ways. Every right, key and code that the last known state has and the backup lacks is listed, by founders and by late replicas. None is applied, since the change may be the reason for the restore.

**Test.** `a_restore_lists_the_later_rights_keys_and_code_that_it_undoes`.
