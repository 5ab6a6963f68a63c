# Which replica a gateway listens to

## The problem

Results come from a follower, so that the leader's work does not grow with gateways. But a follower
can freeze, fall behind or die in the middle of a block, after a gateway has staged half of it.

## Options

1. **One feed; on a switch, throw the open block away and take it again.** Every shard needs a way to
   undo its staging, and clients wait for as long as it takes to notice the stall. Not built.
2. **Merge by position.** Replicas put out the same items in the same order, however they cut them
   into pieces. So a place in a block is four counts, and of each piece only what lies beyond the
   merged place is new. A switch is then invisible to the shards.

The second takes 70 lines (`uplink/merge.rs`), and made it free to follow several replicas at once and
use whichever piece comes first. `--feeds` says how many.

## Measurements

`peak.toml` with `calls_per_s = 0`, 12 s on a quiet 32-core machine, at bc6c2f8, one run each:

| Feeds | Order p99 | p99.9 | Cores: replicas | gateways |
|---|---|---|---|---|
| 1 | 110.6 ms | 115.3 ms | 4.7 | 3.8 |
| 2 | 110.0 ms | 115.4 ms | 5.1 | 4.2 |

While replicas are even, a second feed gains nothing. They are uneven after a boundary. With full slow
blocks on a busy machine, the four followers finished the next fast block at these times, in
milliseconds after the tenth block's close:

| Boundary | Leader | Followers |
|---|---|---|
| 12 | 119 | 152, 135, 111, 109 |
| 13 | 108 | 116, 112, 112, 112 |
| 14 | 103 | 104, 134, 105, 104 |
| 15 | 105 | 111, 105, 105, 107 |

The default is two: one slow follower then costs nothing, and a frozen one no gap. The price is
twice the feed's bytes. A feed that lacks a block for 80 ms after another replica has it is replaced;
[separate machines](separate-machines.md) refined that rule.

The guess that the leader should always be one of the two, since its settling is bounded by the window,
was not borne out (`X_LEADER` in dd6b581). Alternating runs of `peak.toml` on a busy machine gave
148.0 and 137.2 ms without it, and 152.4 and 131.8 ms with it. It would also put the most bytes on the
node that has least room for them.

## What went wrong

- When no replica still has the open block, the gateway skips ahead and has its clients resume. The rule
  was "all have failed for 200 ms", but each retry reset its replica's time, so with replicas out of step
  there was always a fresh failure. The simulator found the stuck feed about once in 5,000 seeds.
- Merging trusts replicas to agree. At first a jump in a stream's numbers stopped the gateway. A
  diverged replica could cause that, so it now resets the connections instead.
