# A shared cheaper store has the only copy of old records

**Open.**

**Found by** reading the manual against the promise that records outlive any two disks.

**How it shows.** All replicas name one folder as `--cold-records`. After 7 days a file is in that folder alone, so the loss of one disk under it loses the file. The option is off by default.

**Cause.** A replica removes its own copy once it has read the cheaper store's back. It cannot see how many disks that store has.

**Fix.** None was built. Keeping copies on three replicas would let their folders grow without end, which is what the option is there to prevent. Refusing a shared store would refuse buckets, which are its main use and keep several copies.

**Test.** `known_a_shared_cheaper_store_has_the_only_copy_of_old_files`.
