# The state hash

## The problem

Replicas compare a hash of the whole state every second. The state may be 8 GB, so only what changed
can be hashed, and not on the matching thread. At peak, a boundary changes several hundred thousand
records.

## Options

The state is a map of records, and each option adds up a digest of each record, so a change is one
subtraction and one addition. Times are of the whole boundary job at `peak`'s load, including the
netting and sorting that all share, for two boundaries each on an idle 32-core AMD EPYC machine. The
rivals are in 28b0067:

```sh
KESTREL_RIVAL=lattice cargo run --release -p kestrel-machine --example speed
```

| Digest of a record | Boundary job | Stands up to |
|---|---|---|
| XXH3, 128 bits | 72 to 82 ms | Accidents |
| BLAKE3, cut to 128 bits | 126 to 136 ms | Accidents. A sum this narrow can be made to collide by choosing many records. |
| Lattice: 1,024 lanes of 16 bits from BLAKE3 | 1,061 to 1,081 ms | Chosen records |

A Merkle tree was not built. It would need a node for every few of 100 million orders, in memory or
on disk, and would rehash a path for each change.

## Why

The hash is there to catch a bug, a bad disk or a flipped bit in one of our own replicas. They are
trusted not to lie, and nobody is given the hash as a proof. A client who could craft two colliding
states would also need a fault that turns exactly one into the other.

The lattice hash takes more than the second that it has, at a seventh of the `headroom` load. The
BLAKE3 sum costs 55 ms more, and buys no guarantee that could be stated. If outsiders ever need to
verify state, this is the wrong hash.

A sum also lets a checkpoint be verified on many threads, in any order.

## What it covers

Everything that decides a later result, and a running hash of all fills and receipts, which the
state alone would forget. Tests compare it at every boundary with a hash computed from scratch.
Nothing of a plan, a trial or a cache is in it.
