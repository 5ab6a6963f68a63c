# A restore without an abandoned folder forgets the last seconds

**Found by.** Reading the documents' limits.

**How it showed.** A key is revoked, an account is opened, or a body from a fast clock runs. Every data folder is lost before that block is in the records.
After the restore the key withdrew, the next customer got the account's number, and the body ran again once its time had come.

**Cause.** A restore [learns of such changes](restore-revives-keys-and-reuses-accounts.md) from the records and from an `--abandoned` folder. Records are written
100 blocks at a time, after those were acknowledged, so they lack the last 15 s or so.

**Fix.** A restore [no longer assumes](../restoring.md) that nothing happened. New numbers lie above any that it may have missed, and no money leaves until the operator has accepted what is unknown.

**Test.** `no_number_is_given_out_twice_without_a_later_folder` and `withdrawals_that_the_records_know_as_paid_are_taken_again_once`.

## What is left

The key can still trade, and the body can still run. No restore can know what no surviving file tells. A fix is possible at the other end, and was not built: acknowledge these changes only
once they are in the records. Each would then wait for seconds, and fail while the store is away, which is worst for the revocation of a leaked key. It would not help
if the records were lost with the folders. `restore_forgets_the_last_seconds.py` and `restore_reruns_a_fast_clocks_body.py`, in `tests/known`, show both. They pass with `--abandoned`.

## A folder that comes late

`kestrel replica --abandoned FOLDER` reads a folder after the restore, but notes only its withdrawals and other movements. Rights come only from the replica's records, which lack those last seconds.
A fault run showed it: a program had passed from account 3 through 4, 5 and 6 to 7, and was left with 5, although a late replica was given a folder that knew the rest.

That has [since been fixed](late-folder-gave-only-money.md).
