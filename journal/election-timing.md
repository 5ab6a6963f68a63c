# Election timing

## The problem

Acknowledgements may stop for at most 300 ms when the leader is killed, and 500 ms when it freezes. Up
to 100 ms of that has passed before the fault, since the last block closed. Yet load must cause no
election, even on two cores. A short timeout serves the first aim and defeats the second.

## Options

The longest time between committed blocks, worst of 50 phases of a second, in simulated time with 1 ms
links and 2 ms syncs (`cargo test -p kestrel-consensus --test elections -- --nocapture`). The first two
rows are small edits to `election.rs`, which we did not keep.

| Timing | Killed | Frozen |
|---|---|---|
| Raft's usual: a random timeout of 300 to 600 ms | 581 ms | 581 ms |
| A fixed 300 ms, and standing at once when the leader's connection closes | 254 ms | 546 ms |
| The same, with followers taking turns 15 ms apart | 106 ms | 391 ms |

The second row's worst cases are split votes, as all four stand together. Turns remove the need for
randomness in the first round, so the timeout's whole spread is saved. They also give a place for
preference: a replica whose executor lags takes a later turn. Later rounds are random and back off, and
start only once the vote is synced, so an election ends even when a sync takes 500 ms.

A closed connection is only a hint. It starts a pre-vote, which the others ignore while they hear the
leader, so a broken link costs nothing.

On real processes, `smoke.toml` with three faults of one kind gave longest gaps of 139 ms for kills,
363 ms for freezes and 372 ms for partitions (one run each, a debug build on a busy 32-core machine).

## Starved processes

With plain timers, pausing the whole machine for 2 s deposes the leader: on waking it has heard nobody
for 2 s. So these timers count at most 60 ms between two runs of the process. The test
`slow_disks_a_broken_link_and_a_stalled_machine_cause_no_election` fails without that.

## Replicas without a state

We first meant to forbid a replica that is loading, or has diverged, to stand. That can deadlock: with
two others down it may hold the longest log, and so refuse both remaining candidates. It now stands
600 ms late. Leading needs no state, since an unreported boundary is sealed at 0, and it hands over as
soon as a follower is level.
