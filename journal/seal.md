# The seal, and who pays for delaying the queue

The figures here are from `crates/engine/machine/tests/machine/sealing.rs`, which runs the real sequencer and machine on a clock
that charges for gas. None is a latency measured on a cluster.

## A head that never settled

The executor gave a block's first call unlimited time, and the sequencer sealed at 0 after 95 ms. Each rule had its own test
and crate. On a machine too slow to plan a heavy call in a second, the matching thread computed it, found the
boundary sealed, undid it, and began again: 80 empty slow blocks in a row, with 39 such calls on four cores.

| Option | Verdict |
|---|---|
| Carry the late plan over to the next boundary | Reasoned only. A run has seen its boundary's number and time, so it is no run of the next |
| Let the head keep its old boundary | Reasoned only. A checkpoint would have to hold two boundaries' views |
| Always wait for the first call | Reasoned only. Every heavy call that planning missed would hold all orders for up to half a second |
| Wait with a limit that doubles | Reasoned only. The bound would depend on the machine |
| **Bound the first call like any other, and owe it the third window** | Built. At 1.5 s or 60 s a call, the seals count 0, 0, 1 |

The wait for a call that has begun has no limit. That is safe because the executor announces only work that gas bounds, in
the same step that does it. A stalled executor announces nothing, so blocks still close without it. With that wait taken
out again, the seals count 0 for ever.

Gas was taken for a nanosecond, while the slowest programs take two. Now that the seal waits, the allowance assumes two.

## A backlog

A trial used to [ease off](call-backlog.md) at 60% of its time, once it had settled a sixteenth more than had arrived, whatever orders needed.
We first took that out (b7c1ca2), guessing that the window's end protects orders. But the rule came from measurements: on large
books the orders that waited take more than the 15 ms that a whole window leaves. So the executor now times the seal and the block
after it, and a trial that is a quarter ahead of arrivals cedes only the excess. With 100 calls a second that take half of the window:

| The seal and the next block take | Calls in a block | The seal is at most this long after its close |
|---|---|---|
| 13 ms | Enough to clear 8 s of backlog within 10 s | 87 ms |
| 30 ms | Over 150 | 72 ms |
| 500 ms | 126 | |

Arrivals are counted by head, which needs no state. Many light ones can therefore keep the window full, as a flood does.
The orders' p99 during a backlog has yet to be measured on a cluster.

## Orders first

On five replicas that shared one machine, the block after a boundary was the orders' p99 in `peak`: 219 ms, against 140 for the others. The window was always full, and followers executed the seal 20 to 24 ms
after the leader had logged it. An answer needs a second replica, so the leader's own catching up was the wrong thing to measure. And a trial that was behind its arrivals ceded nothing, even in a flood that no window could clear.

| Option | Verdict |
|---|---|
| A shorter window for everyone | Reasoned only. A fast machine would lose calls for nothing |
| Orders always get all that they need | Reasoned only. A host that needs 60 ms would grow a queue without end at a load that it can carry |
| Allow for the slowest follower | Reasoned only. One sick replica would halve the slow lane |
| **Calls take the orders' share only if that keeps their queue from growing** | Built |

The share is the median of the last three seals with the orders that waited, plus how much longer the median follower takes. The close is left out, since no window lengthens it.
A trial that would settle under seven eighths of its arrivals is in a flood, and cedes. With calls that need 200 ms a second and orders that need 40 after a seal, the seal now comes within 62 ms of the close, and not at the window's end.
An owed window counts its own lateness against it, as it may have been what made orders later in `hot-programs`.

So orders can still be late under a steady load that only just fits. That is the price of a bounded queue. This rule's effect by itself has not been measured on a cluster.

[Later](after-a-boundary.md#what-bounds-the-calls-of-a-second), the pace became the recent one, and the seven eighths three quarters.

Across sites, a majority 70 ms away left calls 28 ms. They may now take 57, on the same condition.

## Slipping for free

A call that was heavy only behind a tiny action ended its block, and was cheap at the head of the next. With eight such pairs
each block settled two calls, and the call that had burnt a window paid 182 atoms.

| Option | Verdict |
|---|---|
| Revert the call that does not fit | Reasoned only. A slow planner would then fail honest calls |
| Make gas late after every read that might be in doubt | Reasoned only. It would revert heavy calls that work today, and anyone could cause that |
| Keep the escrow of whichever call is left at the head | Reasoned only. It needs no entry, but most such calls merely came when time was up |
| **Log the gas that the call had used, as the least that it pays for** | Built. It pays over 450,000 atoms, and an honest call that does the same again pays nothing more |
| **After an overrun, plan parked calls a second time, past their doubtful reads** | Built. The seven other pairs settle in the next block, and pay for their computing |

The second run is sound for the reason that parking was cheap: if such a read turns out otherwise, gas is late from there,
and little can follow. It is kept only if it found more early computing than a trial always allows. It is not made
all the time, as most parked calls have generous limits, and planning them twice would cost cores for nothing.

Left open: calls to different programs are planned in no fixed order, so a call that is heavy after what another program's call
wrote still ends its block, though [the pairs behind it no longer end theirs](bugs/misplanned-pairs-held-up-all-calls.md). That costs its sender about 0.50 a second at price 1. Filling a window with late gas costs 8.50, but an
escrow covers no more than the call's limits. The leader's word for the gas is not checked by followers, like its count.

## Cancels

A cancel that took effect at settling would let a sender have a heavy call planned for nothing, and spoil the plans of
the calls that read its writes. So cancels, expiries and pauses count as of the boundary that the call reads (reasoned
only). The price is that a call in its last second cannot be stopped.

## An expiry counts at settling

It was judged at the boundary that a call read, so an outage after that boundary let an expired call commit. Judging it again
at settling raises the question of the fee, since the call may have been planned by then. At 2,000 gas, anyone could have the planners
compute for seconds and then cancel. So such a call runs, pays for its gas, and is undone, as if it had aborted at its end. That also makes
an acknowledged cancel final. A close whose own commit an outage held up gets no window, as its time is the old one.

[A later entry](own-time-window.md) replaces this one's rules for backlogs and floods.
