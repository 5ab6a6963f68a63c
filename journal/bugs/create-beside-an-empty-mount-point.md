# `--create` founded a second venue if no volume was mounted

## Found by

A second reader of the documents' limits.

## How it showed

Every founder's data folder and store was an empty mount point, and `--create` had been left on. A second venue of the same name began.

## Cause

Every byte that the replicas can read is as it was at the first founding, which must succeed.

So a fix needs a place that a replica can write and that outlives both its volume and a reboot. Under the first service file it had none: `ProtectSystem` and `ProtectHome` close the cluster file's folder and its home, its user owns only
`/var/lib/kestrel`, which is the volume, and the temporary folders may be emptied at a boot. Its peers and the gateways are in the same state. A store of records on another volume or in a bucket is such a place, and [already stops it](founding-beside-absent-records.md).

So does [a continuous backup](venue-was-founded-again-beside-its-backup.md), if it answers within 5 s.

## What was considered

- A mark beside the data folder. That is on the volume too, unless the data folder is itself the mount point.
- A date after which the cluster file founds nothing. It would refuse a first founding that comes late, and allow a second that comes early.
- Refusing a folder that exists. A new volume is just that.
- The witness. It is gone after a reboot, which is when volumes fail to mount.

The service file takes the flag from `/run`, so that it is gone after a reboot too.

## Fix

A replica that has seen a block committed leaves a mark beside its key, named after itself and its cluster. One mark among the founders stops a founding, and a replica that cannot read that folder cannot start at all.

We had rejected this once, because the folder is often read-only and is copied anew at each change of members. But the service file can open just that folder, a copy over it keeps the mark, and every start puts a lost one back.
The mark waits for a committed block, so that a founding which broke off can be tried again.

A replica whose keys are read-only only logs that it cannot leave the mark. Refusing `--create` there would shut out every deployment that mounts its keys as secrets, and those keep the checks of the stores.

The refusal at first came only after the replica had opened an empty log. That log took the path's witness, so once the volumes were mounted, each sound disk counted as lost on a coin's toss, and the venue often waited for good.
The first cure had a replica with a mark or records refuse before it opened a log. One with neither still opened one, and so did the peers that joined it.
Now an empty log leaves the witness alone until it hears of a term. Until then it has promised nothing, so the volume still holds all that its replica promised. That replaced the early refusal.

## Test

`a_cluster_is_founded_once_even_if_no_volume_is_mounted`, `a_log_in_an_empty_mount_point_outdates_the_volume_only_once_it_has_a_term` and `a_refused_founding_leaves_the_unmounted_volumes_sound`.
