# Under rules 1 to 3 a restore revived a viewer, and could run a request again

Both are narrowed, and stay open: `tests/known/restore_revives_a_viewer_under_rules_3.py` and `restore_reruns_a_request_under_rules_3.py` show what is left.

## Found by

A second reader of the documents' limits.

## How it showed

A viewer that had been removed after the backup was back. A resent request of a session with the id 7 ran a second time, in the new history.

## Cause

The released rules put no word of a viewer into any stream, so no record has one. And their state has no floor that ends every native session: gateways told an old session only by the time in its id.

## Fix

If a session has no time, and its client has heard of no block, a restored venue's gateways send its resends as expired. Each then gets its first answer, or does not run. A client that had an answer in the
abandoned history is turned away at its logon. That leaves one that stayed up and never had the answer: its request runs once in each history.

- Expiring every resend of such a session was built too. Then no doubt of it can be settled by running, for as long as the rules last, and the simulator's clients, which count their ids and rely on that, failed.

`restore` refuses a backup with viewers if its records go on past every folder that it is given, unless it has `--partial`. No more is possible: the records are the same whether or not a viewer was removed.

- Removing every viewer instead would lose acknowledged grants, on which credit lines depend.
- Activating rules 4 in the same step adds no knowledge of viewers, and would close the only way back to 0.3.0.

## Test

`under_rules_3_a_request_from_before_the_restore_does_not_run_again` and `under_rules_3_they_are_taken_away_by_requests_that_its_release_can_read`, in `crates/kestrel/tests/promises/backups/rights.rs`.

## Cost

On a restored venue, a new process that resends in a session without a time must send the request anew if it had not run. `--abandoned` is needed on each voter, not on one.

**Since 0.7.0** no venue serves under those rules or beside that release, so its script is gone. See [one release back](../one-release-back.md).
