# A second restore revoked the keys that had been added between two backups

## Found by

An independent test of the fix for [older folders](older-folder-took-rights-away.md).

## How it showed

A backup under rules 3 was restored, and then a later one. Every key that the later one had gained was revoked for good, and with a new operator's key the restore was refused.

## Cause

Rules 1 to 3 use a key's number up by adding a key that nobody has, and revoking it. The first restore's records showed that, and it passed for the revocation of the real key of that number.

## Fix

In another history than the backup's, a revocation does not count if it directly follows that key's addition, in one block.

Passing over every key that an abandoned block added would be simpler. But a backup's last entries run again in such blocks, so a real revocation could be lost.

Under rules 4 a revocation [goes by the key itself](revocations-followed-the-number.md).

## Test

`a_key_whose_number_an_earlier_restore_used_up_works_after_a_later_backups`.

## Cost

None.
