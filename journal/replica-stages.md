# One replica, written once for threads and for the simulator

## The problem

A replica needs a dozen threads, so that a block's close never queues behind a sync, a hash or a merge.
A simulator needs one thread and no clock. Testing a simplified copy would prove nothing about the product.

## Options

These were weighed before any code existed. Only the last was built.

| Option | Why not |
|---|---|
| One IO-free core that hands out jobs and takes their results | Every event passes through one thread, so a heartbeat could wait behind matching |
| Async tasks, on a deterministic runtime in tests | The simulator would have to replace the runtime, files and time under every crate, and matching is not async work |
| Stages that exchange messages, each with `handle` and `work` | Chosen |

The node gives each stage a thread and a queue. The simulator gives each a queue and picks the next step
from a seed, so it explores the interleavings of a replica's own threads as well as those of the cluster.

## What keeps it simple

- **The executor pulls.** It asks for one batch of entries at a time, and pauses when more than 8 boundaries
  or 80 blocks wait behind it. That bounds every inner queue without any stage ever blocking on another, and
  the log goes on being acknowledged through a load of a minute.
- **The machine has one owner.** To catch up, the executor hands the whole machine to the checkpointer, by
  way of the keeper's queue, so that it arrives after every boundary that it sealed. There is no mode in
  which two stages must agree on who may change the state.
- **A Raft snapshot is only a position.** Consensus skips its log ahead at once, and the state follows from
  any peer. Raft's own snapshot would have tied the transfer to the leader.
- **Facts that only steer are shared, not sent.** Lag, roles and peers' progress sit on one board behind a
  lock. No result depends on them, and messages would have doubled the protocol.

## What went wrong

- Handing the machine back first ended every feed and marked the replica as rejoining. In `backlog`, all four
  survivors did that at once, to ask a leader that had just died, and then skipped nothing. Feeds now end only
  when a block really is skipped (b0fbe04).
- One seed in 20,000 found a replica that asked for the same damaged run for ever, although its own log would
  have served. A source keeps no state, so it cannot know; the asker now counts its failures (b0fbe04).

## A stage that did not earn its place

A profile of `headroom.toml` put decoding and freeing requests at 18% of the matching thread, so a decoder stage
was put in front of it (c2b90e8). Two pairs of runs on a busy 32-core machine acknowledged 50.3 and 59.2 million of
the 60 million operations without it, and 59.2 and 55.7 million with it. That is no evidence either way, so it
was taken out. It [came back](encoding-output.md#moving-it-off-after-all) once it could work ahead.

## The board, split

All stages once wrote to one struct of 38 fields under one lock, whose comment said that no result depended on it. By then the
hashes, what was agreed, what the log could be trimmed to and whether the replica was whole all did, and three stages wrote some fields.

| Design | Verdict |
|---|---|
| Everything as messages | Reasoned only. The orderer would send its position to six stages a thousand times a second |
| A lock for each stage | Reasoned only. Stages that read three at once can deadlock |
| A snapshot for each stage, with one writer, and messages for what allows an irreversible step | Built |

Messages brought one new race: a verdict that a boundary is agreed may still be on its way when the checkpointer loads an older
state and computes that boundary again. So the verdict names how many states the monitor had seen taken. Being level, which one stage
sets and another clears, became a count of skips in one and the count at which it caught up in the other.
