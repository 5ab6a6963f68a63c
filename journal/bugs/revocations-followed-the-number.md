# A second restore revoked a key's namesake, and brought a revoked key back

## Found by

A second reader of the fixes to restores.

## How it showed

An early backup was restored, and then a later one. Three things went wrong:

- `grant-owner` had given a new key the number 0, and that was revoked. The later backup's key 0 was revoked for good.
- A key had been added again under a new number, and revoked. The later backup had it under its old number, and it worked.
- Only an `--abandoned` folder had told the first restore of a revocation, of a key that its backup lacked. The second restore, given the first one's folder, let that key in.

## Cause

A revocation was known by its number, which means nothing in another history. And a history kept nothing of a key that it had never had.

## Fix

Under rules 4 each revocation leaves a memo with the key's public half, and a restore goes by that. So it does with a folder, under any rules. A key that the backup lacks is listed
as revoked, in place of the blank that used up its number, with a memo of its own. So the new history's state and records both pass it on, and nobody can add it again.
Records of rules 1 to 3 still give only the number.

## Test

`a_revocation_in_a_sibling_history_follows_the_key_and_not_its_number` and `a_restore_passes_on_the_revocation_of_a_key_that_its_backup_never_had`. The model's `a_restore_that_makes_amends` has such keys too.

## Cost

One more row in account 0's records for each revocation. Rules 4 changed.
