# `--create` founded a second venue while the records were away

**Found by.** An independent test of the operator's tools. Reading the roll call then showed the second way.

**How it showed.** Every data folder was lost, `--create` had been left on, and the records' bucket gave errors for 4 s. A new venue took a deposit.
The same followed if only one or two replicas still had their records.

**Cause.** A store that could not be listed counted as empty. And a replica that saw records only ignored its own flag: it answered the roll call as a
lost disk, of which a founding bears a minority.

**Fix.** An empty replica that finds only empty peers waits until its stores can be listed. One that sees records, or cannot tell, answers as a founder
of no members. Founders already refuse to count a rival, and a cluster that has begun takes it for a lost disk, so no message changes. The alarm ends once it has joined.

- Claiming that the cluster had begun would also stop the founders, but they would remember it after the store was mended.
- Waiting for the store before any start would keep an empty replica out of a running venue.
- `kestrel up` may be started before its bucket. It has just drawn the cluster's id, which proves that no store has its records, and says so with a hidden flag.

An empty mount point still looks like a new store.

**Test.** `no_venue_is_founded_while_its_records_are_away_or_only_one_replica_has_them` and `one_empty_disk_that_knows_of_an_earlier_cluster_keeps_the_rest_from_founding`.

**Cost.** A venue cannot be founded before its stores are up.
