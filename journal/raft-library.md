# Using the `raft` crate without its timers, messages or payloads

## The problem

We did not want to write consensus. We did want a seed to replay a whole cluster exactly, a slow sync
never to stop heartbeats, and a follower that has lost its disk to rejoin. TiKV's `raft` 0.7 owns no
IO, which makes the first possible. `openraft` owns its tasks, so we did not try it.

Reading the crate's source showed five places where it does not fit as it is.

| In the crate | Effect here | What we do |
|---|---|---|
| Election timeouts come from `thread_rng` | No replay | Never tick it. Our timers send it its own "stand" and "beat" commands |
| `RawNode` holds all of a follower's messages until its last write is synced | A slow disk stops answers to heartbeats, and the leader steps down | Use `Raft` directly, and hold only acknowledgements and votes |
| A heartbeat carries a commit index that assumes the follower kept its log | A panic if the log is shorter. Worse, if an old copy is long enough, its stale entries are committed | Heartbeats carry no commit index. Appends do, and one comes at least every block |
| The leader ignores a rejection below what a follower once acknowledged | A wiped follower is never sent anything again | Lower the follower's mark on such a rejection, which is always safe |
| Messages are protobuf, with an advisory against the parser (RUSTSEC-2024-0437) | | Our own `postcard` messages. The parser is linked but never run |

## Payloads

The obvious way is to put each encoded entry in the crate's `data` field. We give it stubs with only
an index and a term, keep typed entries in our own store, and join them to appends on the way out. An
entry is then decoded once, where it arrives, and the crate's rule about message sizes needs no bytes.
Old entries stay in memory in outline, so the crate's synchronous reads never touch a disk.

## Snapshots without state

The crate expects a snapshot to carry the state. At 8 GB that would tie a follower to one source for
a minute, and keep it out of the majority meanwhile. Ours is only a position: index, term, members and
block. The follower takes it at once, and fetches the state from anyone.

That opens a hole. A follower that skips counts towards later commits while it holds nothing of what
it skipped. If two did so behind a leader that alone had a recent checkpoint, that leader's disk would
be the only copy. So followers report their checkpoints, and nobody trims or skips past the index that
a majority's have reached. We found this by reasoning; no test ran into it.

## The cost

The engine sets public fields of the crate that most users leave alone, so the version is pinned
exactly. All of that is in `engine.rs` and its one submodule. The crate's build also runs `protoc`,
which it bundles for Linux and for x86 macOS only.
