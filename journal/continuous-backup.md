# Continuous backup

## The problem

Each backup covered a few minutes of log, so a moment between two could not be restored, and a lost region cost everything since the last one.

## Options

These were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who ships | Whoever the store's head names; the others step in by rank | The leader has the most to do. All five cost five times the traffic. A lease in the log needs a new rule, and cannot see who reaches the store |
| A store that hangs | Keep the log within a budget, and past that accept a gap until the next checkpoint | Keeping all of it fills the disk. Keeping none, as at first, [left a gap after 30 s](bugs/store-outage-left-a-gap.md) |
| Reading a checkpoint that is being merged | The transfer that peers use, a few files at a time in memory | Open files or hard links hold space while the store hangs |
| Restoring | Lay one moment out as an ordinary backup, and the end of each abandoned history as a later folder | A second restore path would repeat the rules about money and keys |
| Finding the log | Folders of 16,384 entries | One folder has 1.2 million files after a week |

Two shippers at once only repeat work, since committed entries are the same everywhere and each checkpoint has its own files.

The first version read only the newest history's end. But an earlier history's last 15 s are in no file of the records either, so a second restore reads each end.

## The lag

Peak load logs 8 MB/s. A round sends pieces, reads the head and writes it, so it takes three round trips plus one piece's transfer. An entry can just miss a round, so the longest lag is two rounds.
At 300 ms and 2 MB/s, with a piece that compresses to about 1.4 MB, that is 2 × (0.9 + 0.7) = 3.2 s. We measured 3.5 s, and [the manual](../docs/operators/backups.md#size-and-distance) has the other figures.
Overlapping the rounds could halve it, but 5 s is met without that.

The first version sent one piece of up to 15 MiB at a time. That cannot keep up over a connection that is slower than the log, and TCP with a window of 1 MiB carries 7 MB/s at 150 ms.
Now a round has up to 16 pieces of 2 MiB at once, so a faster log takes more connections and no more time. We ran 300,000 operations a second in large requests, which is 2.1 MB/s once compressed. Peak load itself is computed, not run.

| What went wrong | Seen as | Cure |
|---|---|---|
| A watcher stepped in whenever the lag stayed over 1.75 s | By reading: any far bucket would have changed its shipper for ever | It steps in if the head stands still for 2.5 s, or if the lag is over 5 s and has not fallen for 10 s |
| A shipper read the head right after writing it, so each of two always found its own | At 300 ms, 166 MB of log in the bucket instead of 85 | It reads the head just before it writes the next. 85 MB again, with the same lag |

With the backup on, the orders' p99 was 123 to 180 ms in six runs. The one run without it gave 1,065 ms, so that machine was too busy to show the cost. We did not time a large restore.

## Drills

The first guard was that of the records: a new history gets into a place only if it shares an address with the last. But a standby may well use the same host names. And the worse danger was elsewhere:
a live replica gives its history up as soon as it meets one that was restored from it, so one live address in a drill's file could stop a voter.

| Option | Why not |
|---|---|
| Advice, and keys that only read | One mistake still harms the venue |
| A mark in the restored folder, which every store and link checks | Each new store or link must remember it, and older builds do not know it |
| The drill is another cluster | Built. Certificates and the stores' folders already go by the cluster, so it needed no new check |

A flag can be forgotten, so a restore into the same cluster also refuses while the head still moves. That costs 1.5 to 5 s. The guard by addresses stays, for an old region that comes back after a failover.

## Checks

In 400 seeds the simulator restored and replayed 1,130 moments, and went on from 19. A shipper that drops the requests of one entry in each round was caught by 3 of the first 17 seeds.
A restore that did not read the end of the log let a paid withdrawal come back, and `a_restore_to_a_time_undoes_later_trades_but_no_paid_withdrawal` caught that.
