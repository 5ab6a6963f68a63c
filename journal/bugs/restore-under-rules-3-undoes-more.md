# Under rules 1 to 3 a restore revives a viewer, and can run a request again

Open. `tests/known/restore_revives_a_viewer_under_rules_3.py` and `restore_reruns_a_request_under_rules_3.py` show it.

## Found by

A second reader of the documents' limits.

## How it showed

A viewer that had been removed after the backup was back. A resent request of a session with the id 7 ran a second time, in the new history.

## Cause

The released rules put no word of a viewer into any stream, so no record has one. And their state has no floor that ends every native session: they tell an old session only by the time in its id.

## Why they stay

Both would change what rules 1 to 3 execute, and so their hashes. Until the activation, 0.3.0 must be able to run the same log. Rules 4 have both, and `--abandoned` tells of a viewer under any rules.
