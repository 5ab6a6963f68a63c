# Room for records, and backups of them

## The problem

Records grow by about 190 GB a day at peak, and nothing counted them. Only the archive that waited for them did, so on a small volume
orders were refused and taken in turn as each file was written. Prices then filled what was left, and replicas stopped. Backups had no records at all.

## When to refuse

| Refuse when | Verdict |
|---|---|
| Under a fixed amount, or a share of the volume, is free | Reasoned only. A laptop with a nearly full disk would take no order |
| The room lasts under an hour at the present rate | Reasoned only. The rate falls once orders are refused, and a short benchmark would be refused at once |
| The room is less than what cannot be deleted, up to 16 GiB | Built. It needs no setting, and scales down to a test's volume |

Prices leave records too, so no margin lasts for ever. At an eighth of it gateways refuse them, and what is left goes to cancels and withdrawals.

We guessed that ending a refusal at twice its room would stop the flapping. It did not: a refusal frees the log and the waiting archive,
which on a small volume is more than the margin. So a replica also remembers what the load took. With `scripts/small-volume.sh` at
15,000 operations/s on 100 MiB for five replicas, one run each:

| A refusal ends at | Times that orders were taken again |
|---|---|
| Twice the present margin | 7 in 90 s |
| The same, remembering the load once | 4 in 80 s |
| The same, remembering twice the load | 0 in 80 s |

## A full volume

A minority's volumes fill while the majority goes on, and so do other programs. Handling that error at each of the log's, the checkpoint's and the
archive's writes was reasoned about. One disk whose writes wait was built instead: a pause is a fault that the system already bears.

## The cheaper store

Moving only old files would leave two stores that overlap differently on each replica, and a query over both would count rows twice. So the
cheaper store gets every file at once, and the replica's folder is its recent end. It is a flag, and not a command, because a replica
with a new disk must know of it, or it would fetch every file back.

## Backups

A backup copies the records after the archive, so no block falls between them. By default they go within it, which needs no thought and soon
needs terabytes. Files never change, so backups can share one place, and each adds only what is new.
