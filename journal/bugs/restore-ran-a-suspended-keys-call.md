# A restore let the call of a key that it had revoked run

**Found by** the comparison with the reference model, at seed 93, before release.

**How it showed.** A backup's last entries added a key, which queued a call. The restore revoked that key, as one that may never have been committed, but the call ran and could spend. The model cancelled it, as the manual says of any revoked key.

**Cause.** The restore replaced the key with a reader's placeholder before it ended the key's rights, and a reader has no calls.

**Fix.** The rights end first. Rules 5 cancel no calls, and keep their results.

The failure first pointed elsewhere. The shrinker kept any difference, and had dropped the opening of an account that a restore then acted for. It now keeps the kind of difference, and the first difference is printed too.

**Test.** `a_restore_cancels_the_queued_call_of_a_key_that_its_last_entries_added`, and seed 93 of `restores_that_take_withdrawals_again_and_give_fresh_numbers`.

**Cost.** None.
