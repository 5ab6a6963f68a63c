# A volume that ran out of inodes stopped the venue without a warning

**Found by** reading the code, and by an independent test of the runbook. Five replicas on a `tmpfs` with few inodes showed it.

**How it showed.** With 2 GB free and no inode, orders were taken for another 10 s. Then the gateways stopped answering. The only alarm was `records_away`. A volume without free bytes
raises `disk_low` long before, and has orders refused with the cause.

**Cause.** Room was measured in bytes alone. A quiet venue writes 8,640 files of records a day, each under 1 KiB, so on a default `ext4` its inodes go first.

**Fix.** Free space counts for at most 1 MiB for each free inode beyond 16. Every alarm, refusal and cut that follows from free space so follows from inodes too. The days of room, and so `records_filling`, also go by a file in 10 s. A file system that reports no inodes is left as it was.

**Test.** `a_volume_fills_as_its_inodes_run_out` and `records_that_will_use_up_the_inodes_within_a_week_bring_the_warning`. They cover only the sums, since mounting a volume takes rights that a test may lack.

**Cost.** On a volume that was made with less than an inode for each MiB, the archive's default size is smaller.
