# A restore misread the cluster file's operators

**Found by** an independent test of restores.

**How it showed.** A key that had only lost `cluster` was revoked for good. A key that only ever had `cluster` was undone by one restore, and made a full key by the next.

**Cause.** The file lists the keys that hold `cluster`. A missing key was judged by its roles in the backup, and any listed key that the state lacked counted as a new full one.

**Fix.** Under rules 6 a key that is known to have lost `cluster` is not taken for replaced. A listed key that is known to have lacked a role is kept, with `cluster` alone.

**Cost.** None.

**Test.** `splitting_a_keys_roles_is_no_replacement_and_makes_no_full_key`.
