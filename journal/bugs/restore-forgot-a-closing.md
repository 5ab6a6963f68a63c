# A restore forgot closings and recoveries

**Found by** an independent test of closing an account.

**How it showed.** An account that was closed after the backup came back frozen and without keys, but took deposits, which nobody could take out. The restore named no closing or recovery that it had stopped or undone.

**Cause.** A restore carries over rights and settings, and being closed was neither. Only its side effects were.

**Fix.** The findings now have each step of a closing or a recovery. An account that was closed in the end, and comes back empty, is closed by the restore's own entry. Every other closing and recovery is listed, with the command that begins it again.

| Option | Why not |
|---|---|
| Keep every such account closed | Its abandoned deposits must be sent again, or it owes its last withdrawal for good. It may also have positions |
| Begin each closing again | The venue would trade and pay out before the operator has read the list |
| Refuse deposits for any frozen account without keys | An account that a restore sets aside can be that too |

A replica that joins late only lists a closing. An old folder tells of one only as far back as its archive goes, since a roster has none and its shape is stored.

**A wrong guess.** We feared that undoing a recovery gives the account back to the lost key. A recovery never takes that key's rights away. If the heir has revoked it, that stands, and the account is listed as having no owner.

**Tests.** `an_account_that_was_closed_after_the_backup_stays_closed_unless_it_was_reopened`, `a_restore_lists_the_closings_that_it_stops_or_must_undo` and `a_restore_lists_a_recovery_and_gives_a_revoked_lost_key_nothing_back`.
