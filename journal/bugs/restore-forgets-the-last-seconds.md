# A restore without an abandoned folder forgets the last seconds

**Found by.** Reading the documents' limits.

**How it showed.** A key is revoked, an account is opened, or a body from a fast clock runs. Every data folder is lost before that block is in the records.
After the restore the key withdrew, the next customer got the account's number, and the body ran again once its time had come.

**Cause.** A restore [learns of such changes](restore-revives-keys-and-reuses-accounts.md) from the records and from an `--abandoned` folder. Records are written
100 blocks at a time, after those were acknowledged, so they lack the last 15 s or so.

**Fix.** A restore [no longer assumes](../restoring.md) that nothing happened. New numbers lie above any that it may have missed, and no money leaves until the operator has accepted what is unknown.

**Test.** `no_number_is_given_out_twice_without_a_later_folder` and `withdrawals_that_the_records_know_as_paid_are_taken_again_once`.

## Noting them at once

That left the key free to trade, and the operator to find the payments. Now each replica writes the updates that a restore needs into `_recent-1/` of its store, as soon as it has executed them.
A stage of its own does that, since the recorder blocks for seconds on a file and takes only blocks that a peer has confirmed. A note goes once its blocks and the next hundred are recorded.

| Option | Why not, or why |
|---|---|
| Acknowledge such a change only once it is in a store | It would fail while the store is away, which is worst for the revocation of a leaked key |
| Hold trading too, until the operator accepts the unknown | Nobody can tell the operator which keys were revoked, so it would only put the harm off, while no trader could close a position |
| Smaller files of records | They are kept for good, and would still wait for a peer's hash |
| **Notes beside the records** | The gap shrinks from 15 s to 0.1 s, or 1 s with a bucket, for money too |

Notes may have gaps, so they never spare the operator `--accept-unknown`. Like an old folder, they are one replica's word.

**Cost.** While money moves, each replica writes and later removes up to ten small files a second, or one in a bucket. The publisher looks at each event's kind once more.

**Test.** `a_restore_without_any_folder_knows_of_the_blocks_that_were_yet_to_be_recorded`. The simulator does not run the stage.

## What is left

No restore can know what no surviving file tells. `restore_forgets_the_last_seconds.py` and `restore_reruns_a_fast_clocks_body.py`, in `tests/known`, show a change that had yet to reach any store. They pass with `--abandoned`.

## A folder that comes late

`kestrel replica --abandoned FOLDER` reads a folder after the restore, but notes only its withdrawals and other movements. Rights come only from the replica's records, which lack those last seconds.
A fault run showed it: a program had passed from account 3 through 4, 5 and 6 to 7, and was left with 5, although a late replica was given a folder that knew the rest.

That has [since been fixed](late-folder-gave-only-money.md).
