# A shared cheaper folder had the only copy of old records

**Found by** reading the manual against the promise that records outlive any two disks.

**How it showed.** All replicas named one folder as `--cold-records`. After 7 days a file was in that folder alone, so the loss of one disk under it lost the file.

**Cause.** A replica removed its own copy once it had read the cheaper store's back. It cannot see how many disks that store has.

**Fix.** Moving may not lessen the number of copies. Each replica enters itself in the folder's `_users`. If there are several, none removes a file until the operator gives `--cold-is-durable`, and the forecast of its room counts the growth.
Buckets count as durable, as they do for `--records`. A replica with a new disk takes the old files back, or four rebuilt disks would leave two copies.

**Rejected.** Refusing to start without the flag would stop every such venue at its upgrade. Taking files back until the disk is tight would make one with years in its cheaper folder refuse orders, so they get half of the room at most.

**Test.** `replicas_that_share_a_cheaper_folder_keep_their_copies_unless_it_is_declared_durable`.

**Cost.** One listing of a small folder for each step of moving.
