# `--create` founds a second venue if no volume is mounted

Open. `tests/known/create_beside_an_empty_mount_point.py` shows it.

## Found by

A second reader of the documents' limits.

## How it showed

Every founder's data folder and store was an empty mount point, and `--create` had been left on. A second venue of the same name began.

## Cause

Every byte that the replicas can read is as it was at the first founding, which must succeed.

## What was considered

- A mark beside the cluster file. That folder is the operator's, is often read-only, and is copied anew to each host at every change of members.
- Refusing a folder that exists. A new volume is just that.
- The witness. It is gone after a reboot, which is when volumes fail to mount.

The service file takes the flag from `/run`, so that it is gone after a reboot too.
