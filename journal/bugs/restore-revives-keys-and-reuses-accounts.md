# A restore revived revoked keys, and gave account numbers out again

## Found by

A trial of the documents' limits and the journal's open items.

## How it showed

After a restore, a leaked key that had been revoked withdrew 9,000. Only the operator's revoked key worked, and not its
replacement. A new customer got an earlier one's account number, and with it that customer's deposit of 50,000 when it
was sent again.

## Cause

A fork moved stream, order and call numbers, and nothing else. The records that told of the later keys and accounts
survived, but nothing read them.

## Fix

`restore` reads the abandoned blocks' records, and replays an `--abandoned` folder for the last seconds that have no
record yet. Founders know different amounts, so each tells its `Amends` in its claim, and all log the sum as one entry.
That revokes keys, holds key and account numbers, and takes replaced operators from the cluster file. `restore` says up
to which block it knew.
- Records do not have an added key's public half, so revoking can leave an account without an owner. `admin grant-owner`
  mends only such accounts. Recording the keys and adding them again lost: a restore that undoes a theft would hand the
  account to the thief's key.
- Making account numbers jump, as others do, would fill a table that is dense.
- Logging ordinary requests in the owners' names needs no new entry, but cannot revoke a last owner.

## Test

`keys_that_the_records_know_as_revoked_stay_so_and_no_account_number_is_given_out_twice` and
`an_abandoned_folder_tells_of_what_had_yet_to_be_recorded`, in `crates/kestrel/tests/promises/backups/amends.rs`.

## Cost

A restore reads every abandoned file of records. Rules 4 have a new entry and a new operation. Earlier rules get
[requests instead](amends-ended-the-way-back.md).
