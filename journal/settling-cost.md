# Making a slow block cheap to settle

## The problem

At `d5e6dfa`, `peak` took 68 to 75 ms of an 85 ms window on a quiet 32-core EPYC, and `hot-programs` did not fit at all.
In the `speed` example, a block of `hot-programs`' mix took 109 ms: 35 in the interpreter, 15 in host calls, 36 in the
exchange, 11 in storage, 5 in receipts and 7 in fetching plans. The aim was a third of that.

## The designs

These figures are from throwaway prototypes on that commit, which are not in this repository.

| Design | Time, against that | Verdict |
|---|---|---|
| Predict each call's tail, run it as a tape, and check it on spare cores | 0.75 at the measured misses, and 0.52 if perfect | It needs a second interpreter, and a second run of every parked call |
| Whole calls in parallel | 0.45 to 0.6, estimated | One vault and one market are the critical path |
| A boundary at every fast block | A tenth of the calls in each window, for 26% more work | A slow block must be able to compute for 900 ms |
| **[Scripts](scripts.md), [general actions](loss-limit.md), and less on the matching thread** | 0.39, as a floor | Built in part |

The tape was the first plan. The best possible prediction, a rehearsal on the boundary's real books, missed the path of
54 to 70% of redemptions and 88 to 94% of rebalances in calm markets, and of nearly every call in a crash. The number of
fills decides the path, and nobody knows that a second ahead.

## What left the matching thread

Before this step, the lane's own bookkeeping was 40% of a window of `peak`'s mix, spread over some forty functions.

| Work | Before | Now |
|---|---|---|
| Receipts of parked calls | Built with a copy of every fill, encoded and hashed | An outline and the places of its fills. The encoder and the hasher each write it out |
| The running digest | Needed every receipt before the next block could add to it | Adding is linear, so later fills are summed apart, and the hashing thread joins the two |
| Storage keys | Hashed at each lookup | They carry a hash, which a planner has usually computed |
| Cash and counters | Two searches for each change, in a table sized for the whole block | One, and cash has a small table |
| A call's savepoint | The venue's whole row | The four fields that an action can change |
| The clock | Three to five readings a call | One |

That took the bookkeeping from 0.65 to 0.43 of the time of the books and the interpreter, by `perf` on a busy machine. No hash
changed. Writing a receipt twice is deliberate: sharing the result would make the encoder, which clients wait for, wait
for a thread of low priority.

Not built: trusting a plan's reads of storage while every earlier call of that program has gone as planned. It would save about
4 ms of 50 in `peak`, and nothing once a call parks. But a wrong plan could then change a result, which today it cannot.

## What is left

[The figures of 0.3.0](earlier-figures.md) have the result. What remains is mostly waiting for memory, and no one function has
over 7% of a replica's window.

- **The books are 40%.** A rebalance is 400 operations on cold orders, already prefetched. Keeping deep quotes out of the book
  until the block ends took 8 ms off a prototype of `hot-programs`, in which 70% of them die in their own block. It is not built.
- **A replica takes about twice the example's time** for the same block. Five of them settle at once beside the gateways'
  writes, on cores that share their caches and their other thread.

## Wrong guesses

- That growing buffers cost a tenth of the window, as the example's profile says. Those are first touches of a state that is
  still growing, and a replica's [reserve](page-faults.md) has already taken them.
- That order p99 would follow settling down to its goal. With room in the window, the tail is set by the same things as
  with no calls at all, and by how many cores planning leaves free.
- That the gain would carry over to `hot-programs` whole. It now refuses no call, but still fills its window, and its order p99 rose from
  138 to 149 ms to 158 to 167. The replicas now take over 18 cores there, where they took 12 to 14.5.

One attempt to measure what permanent records add to `peak` gave nothing: the host was disturbed, and five runs each way gave 368 to 1,889 ms without them and
361 to 3,517 with them.
