# `--create` founds a second venue if no volume is mounted

Open. No fix is possible for a venue that keeps nothing outside those volumes. `tests/known/create_beside_an_empty_mount_point.py` shows it.

## Found by

A second reader of the documents' limits.

## How it showed

Every founder's data folder and store was an empty mount point, and `--create` had been left on. A second venue of the same name began.

## Cause

Every byte that the replicas can read is as it was at the first founding, which must succeed.

So a fix needs a place that a replica can write and that outlives both its volume and a reboot. Under the service file it has none: `ProtectSystem` and `ProtectHome` close the cluster file's folder and its home, its user owns only
`/var/lib/kestrel`, which is the volume, and the temporary folders may be emptied at a boot. Its peers and the gateways are in the same state. A store of records on another volume or in a bucket is such a place, and [already stops it](founding-beside-absent-records.md).

So does [a continuous backup](venue-was-founded-again-beside-its-backup.md), if it answers within 5 s.

## What was considered

- A mark beside the cluster file. That folder is the operator's, is often read-only, and is copied anew to each host at every change of members.
- A mark beside the data folder. That is on the volume too, unless the data folder is itself the mount point.
- A date after which the cluster file founds nothing. It would refuse a first founding that comes late, and allow a second that comes early.
- Refusing a folder that exists. A new volume is just that.
- The witness. It is gone after a reboot, which is when volumes fail to mount.

The service file takes the flag from `/run`, so that it is gone after a reboot too.
