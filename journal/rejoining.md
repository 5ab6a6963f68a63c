# Rejoining with an empty, old or damaged disk

## The problem

Two tests pull against each other.

- (a) Commit on A, B and C. Cut off A and B, give C an old copy of its disk, and let C, D and E talk.
  Nothing acknowledged may be lost.
- (b) Kill A, B and C, and restart C. Service should resume.

To C, D and E these look the same. All five must also return from a power loss with no operator.

## Options

| Rule at start | (a) | (b) | Power loss on all |
|---|---|---|---|
| Trust any valid disk, as plain Raft does | Loses the order | Resumes | Resumes |
| Always catch up from a leader first | Safe | Stuck | Stuck |
| Always hear from three of the other four | Safe, unless one of them is also old | Stuck | Resumes |
| Trust a witness; otherwise a barrier or a roll call | Safe | Resumes | Resumes |

The first row is `crates/testing/sim/bugs/trusted-old-disk.patch`, and the test
`trusting_an_old_disk_loses_the_order`. The middle two we only reasoned about.

The witness is a 24-byte file in memory-backed storage, so it adds no sync. It must name the segment's
random salt as well as the batch's number: after one rollback, numbers are used twice, and a longer copy
from the abandoned history would pass.

## Wrong guesses, all found on paper

**Asking three of four for their logs is enough.** It covers what was committed when they answered, but
not promises still in flight. The silent fourth may be a leader that holds our old acknowledgement, or a
candidate that holds our old vote, and may complete its majority later.

**Then wait out any campaign.** That would make safety depend on clocks, and does nothing about the
leader. Forcing a new term would do, but every returning replica would then cause a gap.

What works is a *barrier*: the leader commits, without us, an entry that it made after we started. Our
old acknowledgements are below it. A candidate that has our old vote lacks the entry, and needs a vote
from someone who has it. Blocks close even when idle, so this costs at most 100 ms and no new entry.

**With no leader, one answer from everyone is enough.** Y answers; Y then takes an entry, which L
commits with our old acknowledgement; L loses its disk, and then answers. Nobody has mentioned the
entry. A second roll call, begun after the first has ended, hears of it from Y.

**The bound can be fixed once found.** The highest entry may have been on one disk only. If that disk
then dies, nobody can ever reach the bound. So the roll call repeats while there is no leader, and the
bound may fall.

**Creating a cluster is a separate, trusted path.** Operators leave flags in service files, and a wiped
replica would then found the cluster afresh, with a vote. Founders now call the roll like anyone else.
The price is that all five must be up once.

## Waiting for the state too

This was [later undone](votes-and-state.md).

At first the doubt ended when the log reached the bound. Raft needs no more, but a replica with none of
the state and none of the fills could then vote, and counted as a whole disk in other replicas' roll calls.

| Option | Verdict |
|---|---|
| End the doubt when the replica is level | Level needs a leader, so a power loss on all five never ends |
| Hold back only disks that are known to be lost | An old disk after a reboot is merely unproven, and would slip through |
| Wait until state and archive reach the block that was committed when the log caught up | Kept. Peers give both without a leader |

The target is fixed once, since a moving one may never be met by a replica that is a little slow. Two
deadlocks were found on paper. With two of four voters lost, the other two are no majority. And the
replica with the longest log is the only possible candidate, so it cannot wait for blocks that its peers
will execute only under a leader. Hence the exceptions in `docs/contributors/replication.md`.

## What it costs

After a power loss on all five, the election waits until a majority have loaded their state. Nothing could
be acknowledged before one had.

Four survivors of such a loss also wait for the fifth. They could go on if at most one disk
were ever old, but the promise is two: with two old disks among the four, the absent replica may be the
only one that remembers. We chose to wait, to say for whom, and to give the operator `--trust-disk`.

## Two holes in the first release

Both lost acknowledged orders with default flags, and both were found by using the product as an operator would. The
simulator had passed 100,000 seeds, because it changed members once, in one order, and never moved a folder.

**The roll named only committed members.** A promotion can commit without the one survivor hearing so, since a
commit index alone is not synced. The new voter was then left out, though it alone had the orders.

**The witness was named by the folder's path.** Run from a copy, and then from the first folder again, a replica
found a witness that agreed with it.

### A folder that was left behind

| Option | Verdict |
|---|---|
| Name the witness by cluster and replica | Our first plan. It catches a second path, but not a second host. It would also make any copy of a whole test cluster look like five lost disks |
| Drop the witness, and rejoin at every start | The simplest, and safe. But after three kills nothing resumes until all five are back |
| Log an entry for each rejoin | Works with a leader. After a roll call, the entry may commit on the very three that then die |
| Incarnations that peers store, carried by every message | Kept. A barrier or a roll call spreads one to enough peers by itself, with no extra round |

Only the last was built. It is the crash vector of Michael, Ports, Sharma and Szekeres, from memory.

The witness had a mirror image of the fault. Back on a host where it had once run, a replica's *current* folder was
called lost, and a *later but old* copy passed as current. We first demanded that the witness name the log's last
batch. The simulator showed that this still left three such folders waiting for an operator. The witness now stores
the incarnation, and one that is out of date proves nothing either way.

### When a change of members counts

| Option | Verdict |
|---|---|
| At its commit, as before, with pending members added to the roll | A leader may still commit on the old majority alone, so that only a removed voter remembers. The model finds that in 11 steps |
| When it is logged, as in Ongaro's thesis | It can commit where no old voter but the lost ones has seen it, so no roll finds it. The model finds that in 12 |
| At its commit, and keep the old voters on the roll for a while | Waits for a removed voter, which is usually dead. Not built |
| Both majorities while it is pending | Kept. The `raft` crate's joint configuration does it, so no new counting was written |

A voter whose promotion is pending must be allowed to stand: after two wipes it may hold the only log that reaches
the bound.

### What the model found

We wrote the model after the fix, expecting only to confirm it. On its first run, after 11 million states, it gave 19
steps that lose a commit under the *new* rules. The pending voter is elected by old voters that have not all seen its
promotion. One of them acknowledges an entry and is wiped. Its roll, called twice, hears of neither the leader nor the
entry, and the leader later commits with the forgotten acknowledgement.

So a leader or candidate now discounts whatever an earlier incarnation said, as soon as it hears of a later one.
Whoever answered the roll brings that news along with its own acknowledgement. That is also what the second call of
the roll was for, and the model finds nothing without it, even with two of four disks wiped. We removed it.

### What the simulator found

- Within 200 seeds, a bug in the fix: a follower that skipped ahead kept the snapshot's stand-in for the members, which
  is itself alone, and elected itself. All the tests of `consensus` had passed.
- An observer could be promoted while in doubt, and then counted as a third lost disk.
- Once in about 10,000 seeds, a deadlock. A deposed leader, since removed, had logged a change that could never commit. It put
  that leader on the roll, while its answers were ignored. Only changes to the newest committed members count now. The model
  checks safety alone, and had not minded.
- Once in 36,000, a current disk called itself lost. A start that got nowhere had told one peer of a high incarnation, and that
  peer returned long after the replica had been rebuilt under a lower one. Our first fix trusted a process that had chosen its own
  incarnation, and the same seed failed again, with a restart in between. Peers now also store whether an incarnation ever rejoined.

### Founding

A wiped replica with `--create` left on used to write the first entry at once, and so counted as unproven. Three of
those went on from the two survivors without asking, and a cluster file edited since gave them a first entry with other
voters. A founder now calls the roll first.
