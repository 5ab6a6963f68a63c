# A restore without an abandoned folder forgets the last seconds

**Found by.** Reading the documents' limits.

**How it shows.** A key is revoked, an account is opened, or a body from a fast clock runs. Every data folder is lost before that block is in the records.
After the restore the key withdraws, the next customer gets the account's number, and the body runs again once its time has come.

**Cause.** A restore [learns of such changes](restore-revives-keys-and-reuses-accounts.md) from the records and from an `--abandoned` folder. Records are written
100 blocks at a time, after those were acknowledged, so they lack the last 15 s or so.

**Why it is open.** No restore can know what no surviving file tells. A fix is possible at the other end, and was not built: acknowledge these changes only
once they are in the records. Each would then wait for seconds, and fail while the store is away, which is worst for the revocation of a leaked key. It would not help
if the records were lost with the folders. `restore` prints the block after which it knows nothing.

**Test.** `restore_forgets_the_last_seconds.py` and `restore_reruns_a_fast_clocks_body.py`, in `tests/known`. Both pass with `--abandoned`.
