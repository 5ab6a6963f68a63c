# A restore freezes an account again, and does not say so

**Found by** an independent test of restores.

**How it showed.** An account was frozen in the backup and active afterwards. After the restore it was frozen, and nothing listed it. Two-step withdrawals came back in the same way.

**Cause.** A restore keeps the stricter of two states, and reports only what it makes stricter than the backup.

**Open.** No fix was tried.

**Test.** `tests/known/restore_freezes_again_unlisted.py`.
