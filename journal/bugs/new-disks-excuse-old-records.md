# Two new disks took the old records for never made

**Found by** the simulator, with seeds 902198 and 918114 of 20,000 new ones.

**How it showed.** After `--trust-disk` with two of three disks lost, a new replica was ready without the records of blocks that had aged out of the archive. Until it hears the survivor, it has no `records_short`, and its pages begin later and say so in `whole_since`. No file is deleted.

**Cause.** A gap counts as never recorded once a majority of the voters has been heard, since one of those should have kept its disk. After `--trust-disk` none need have. Both new replicas knew only that blocks from 101 were due, and each took the other's word. The survivor's first word ends it, and the files are then copied.

**Tried.** Hearing every running voter too mends seed 902198, but not 918114. And in a venue that is older than its records, one voter's failing store would keep a restarted replica from being ready.

**Still open.** If the survivor stops or is cut off after it has given its state, and before its recorder is heard, the fault lasts until it is back (seed 918114). Should its disk be lost then, no alarm tells of the records. It looks like a venue that is older than its records, with one voter down. Waiting for every voter would keep such a venue from replacing a dead one. A full fix needs a recorder's word to say whether it kept its disk, which has not been built. `known_new_disks_take_an_unheard_voters_records_for_never_made` asserts the fault.
