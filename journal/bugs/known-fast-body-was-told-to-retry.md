# A body that a restore had shut out was told to try again

**Found by** an earlier case, once restores [knew of their last seconds](restore-forgets-the-last-seconds.md).

**How it showed.** A body from a fast clock was resent after a restore that knew of it. It got 429, where the manual promises `Invalid nonce`. It did not run.

**Cause.** Any refusal of a nonce from the future passed for the limit on such nonces.

**Fix.** A nonce that the restore bars is invalid.

**Test.** `a_restore_without_any_folder_knows_of_the_blocks_that_were_yet_to_be_recorded`.
