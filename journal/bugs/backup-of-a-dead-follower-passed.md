# A backup of a dead or lagging follower passed

**How it showed.** A scheduled backup of a follower that had died 20 s before exited 0, without the later fills. So did one of a running replica that lagged by less than its host's clock was slow.

**Cause.** A stopped folder was compared only with itself, and a running one with this host's clock.

**Fix.** `backup` asks the replicas how far they have got. A replica notes in its folder where its cluster file is. A running folder must commit the block that the leader was working on, and a stopped one fails if a replica of its history leads or is further on.

**Tried, on paper.** A tool's certificate is on no replica's host. Gateways need none, but they may be down or out of that host's reach while replicas run. An open port proves nothing, since replicas with new disks listen too. So the replica's own certificate is used, with one more byte in the hello that makes the link an onlooker's. Release 0.4.0 passes over that byte and tells only its history. A stopped folder then fails, unless the host has a tool's certificate to ask with.

**If no replica answers,** a venue that is down looks like one that is out of reach. The backup at first passed then, with a remark, as it did for a folder of 0.4.0, which names no cluster file.
An independent test of backups showed both without an acknowledged withdrawal. It now fails without `--accept-stale`, unless the folders of most voters lie beside it and none has a later request.

**Cost.** A script that backs up a stopped venue of several hosts needs that flag.

**Tests.** `a_stopped_replica_is_not_backed_up_once_the_venue_has_gone_on_without_it`, `a_replica_that_lags_is_not_backed_up_though_its_hosts_clock_is_slow`.
