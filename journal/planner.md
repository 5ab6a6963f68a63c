# What the planner guesses

## The problem

A slow block's computing takes 900 ms, and settling has about 70. The planner runs calls ahead, but
whatever follows an answer that only settling can give is left for the matching thread. A suspended
`wasmi` run cannot be copied. So at each doubtful host call there is a choice: *park*, and pay a
resume and the rest of the call in the window, or *guess*, and pay the whole call again if wrong.

No choice can change a result. Settling makes every host call for real, and uses a plan only as far
as its answers were the real ones. So the planner is free to be a heap of heuristics.

## Options

Times are settling alone, for one block of 15,000 calls, from
`cargo run --release -p kestrel-machine --example speed`. The machine was shared and busy, so they
are ranges over the seconds of one run. The mix was 1% rebalances, 49% loans and 50% computing.

| Policy | Commit | Settling |
|---|---|---|
| After heavy work, park at any read of a program that has acted in this block | 56afeac | 100 to 148 ms |
| Doubt keys, not programs: guess the borrower's debt and the two actions, park at the pool's totals | 367b222, first blocks | 79 to 85 ms |
| Guess to the end while none of the program's guesses has failed lately | 367b222, later blocks | 51 to 62 ms |

The first row also paid for storage in a B-tree and for memory that the allocator had given back, so
not all of the first step is the policy's.

Guessing to the end makes each loan's plan rest on all earlier loans of its pool. One failure then
spoils the rest of the chain, at 70 µs a call. `peak` has about six such failures a block, which
would be enough to lose the whole gain. The planner therefore tries to see them coming (67384da). It
parks a call whose sender has ever withdrawn, has failed before, or had less than twice the amount
to spare at the boundary. From there on, that pool's calls park at the totals. On the real `peak`
mix, 12 blocks then had 2 or 3 reruns in all.

A miss that it did not foresee still costs the rest of that chain for one block, and the calls that
no longer fit slip. The program is then not trusted for two blocks' worth of calls.

## Which calls run side by side

Each program's calls form a chain. They start in parallel, are adopted in order, and one whose
reads no longer hold is planned again. A chain whose calls keep reading their neighbours' writes
runs one at a time. A program that used over 400 million gas in the last block is not guessed to
the end, since that would make its chain serial and too long. So one dominant lender plans in
parallel. One dominant counter cannot: its 900 ms are serial by the rules.

Calls between programs are planned in no fixed order with the callee's own. After heavy work they
park at the callee's first read.

## Wrong guesses

- **That parking is nearly free.** A resume takes about a microsecond when warm. In the window, the
  run was last touched by another core up to a second ago, and the average tail took about 10 µs.
- **That planning the whole queue is harmless.** A call that slips is planned again. With a long
  queue, each replica burnt 2.3 cores for 0.9 of useful work, which on a shared machine slowed the
  settling that was the bottleneck. After a slip, the planner now stops at one and a half times the
  largest recent block.
- **That a trial should refuse a rerun whose planned gas does not fit.** A rerun often ends much
  sooner, at its late gas limit. It now starts with its limit lowered to the time left, and is
  undone if it hits that. A program cannot see its limit, so a run that ends below it is the real one.

## Two refinements of the late gas rule

A value counts as late even if the call that wrote it reverted. That keeps every wrong guess about
storage or cash on the late side of the meter. For *accounts*, only committed events count. The
planner always assumes the boundary's account, so a reverted touch misleads nobody, and what a
reverted sweep touched before it ran out of gas would have had to become part of the rules.

Unused escrow returns after the block's last call, not after each. Otherwise every sender's account
would be late for all later calls, and a program could observe other calls' gas.

## Settings

A parked call is expected to write what it has read, so later readers of those keys park too. That is right for a pool's totals, and
[ruinous for a setting](bugs/shared-setting-parked-every-loan.md). Three rules now tell the two apart. None looks at a key's spelling, so they hold for any layout of storage.

- **Through:** a key is *steady* once a planned call has read it and got to its end, or to its script, without writing it.
- **In vain:** it is also steady once calls were parked for it in a block that never wrote it. Twelve such blocks also end the doubt that a miss began.
- **Guesses:** a guess may build on up to three others under the same key, even after a call has parked. A borrower's second loan of a block then needs no interpreter.

These are from `cargo run -p kestrel-bench --example alone -- scenarios/NAME.toml --seconds 8`, one run each. The counts repeat exactly, and every row ends with the same hash.
The times are a development build's on a machine with a load of 50, so they show only the large differences.

| Loans interpreted, %; median settling, ms | `peak` | `hot-programs` | `secured-loans` |
|---|---|---|---|
| Before | 28.5; 77 | 88.6; 159 | 90.0; 369 |
| Through, alone | 0.54; 52 | 4.5; 104 | 0.49; 56 |
| In vain, alone | 7.3; 50 | 17.1; 109 | 13.3; 71 |
| Guesses, alone | 28.5; 62 | 88.6; 168 | 90.0; 318 |
| Through and in vain | 0.54; 56 | 4.5; 106 | 0.49; 62 |
| All three | 0.16; 48 | 1.5; 91 | 0.45; 70 |

*In vain* alone loses the whole first block, which is one in seven here. Beside *through* it gains nothing in these scenarios. It stays for two cases that *through* cannot
learn from: a program whose first call of each block parks, so that no call ever gets through; and a setting that was changed once by a parked call, which was doubted for good.

The prototype built on guesses for any key of over two bytes, taking those for entries of a map. A program with long names for its totals would then have chained a whole
block on one guess. Counting the guesses bounds the loss without that assumption. It also forgot all steady keys at once when its set was full, which per-borrower keys make it about every
dozen blocks. The set now has two halves, and a key that is in use moves to the newer.

What is left in `secured-loans` is real: a borrower whose first loan of the block waits in a script for the vault's value, and who borrows again. A first version of the test kept a tenth
of the pools as well as of the borrowers, which made such pairs three times as common, and read 1.5%.

On five replicas, in turns with 0.4.0, the call p99 of `hot-programs` fell from 31 to 34 s to 13 to 17 s, and the queue still grows: settling needs more than its window.
Those runs also had the new way of holding orders and the seal's owed windows, so they do not show this change by itself. Orders there wait 11 to 20 ms longer than before. We did not find out why.
The calls of a slow block now cost 1.5 s of a core where they cost 1.0, as more of them settle, and five replicas' planners share the machine with the load. An owed window also holds orders up. Either could be the cause.

The window also used to free parked instances itself, once it had kept 256 MB of them. That bound now counts only runs that begin while settling: a parked one's memory was there already.

## What planners waste

Five replicas' planners took 11 of a machine's 32 cores in `peak`. We suspected calls that are planned twice, but those were negligible. The same block took 356 ms of CPU on one planner and 498 on eight, so the waste was in sharing.

A planner now takes up to 16 of a program's light calls at once. The forecast has 61 locks, by program. An account with 256 times the margin that a call needs is not valued again for 16 blocks. An instance whose script seems sure
to end its call is freed at once, so that the next call gets warm memory; if the script resumes its program after all, the call runs again.

Together, on six planners, `peak` fell from 533 to 432 ms and `hot-programs` from 737 to 634. They were not timed apart. Those figures leave out most of the load's own computing, which is three quarters of planning on a cluster, and which no planner can save.

## Light calls, and other programs' keys

A vault and a lender that were written from the guide alone showed two faults.

**A light call guessed at every value,** since running it again costs little. But a deposit without a script reads a total and then parks at its cash, so its guess was always wrong and could have saved nothing.
The example vault's pledges did the same between deposits. Parking every light call would be wrong too, as much computing may follow the read. So the planner runs on first. If the whole call turns out light, it plans
it again and parks it at the read. It does that where the call parks anyway, or where an earlier script is about to write the key, or where the key is contested or *busy*: four calls of one recent block may have written it.
A key that was waited for in vain is guessed at again.

| On a local venue, one run each | Before | After |
|---|---|---|
| Deposits without a script that ran again | All but one or two of each block | None of 12,000 |
| A mix of all those programs' calls | 4,270 of 12,000 | 397 |
| The example vault's first deposits and pledges, in the worst block | 2,261 | 207 |

Those runs lacked the rule about busy keys. In a test of the last row's pattern, it takes 50 reruns to 3. Such calls still wake the interpreter, and the machine was too busy to time them.

**A call into another program took any key of over one byte for private.** It now waits at keys that are busy or contested, whatever their length. Our first version treated scripts alike, and
31% of secured loans then needed the interpreter: a vault with three calls a block is not busy, but its ledger does change. A script parks for next to nothing, so it now always waits at another program's keys.

## What is left

A sender can make a call that no planner gets right: read a key that an earlier parked call may
write, then compute for 200 ms. [The seal](seal.md) says what such a call pays, and how planning now meets it.
Copying suspended runs would shrink the gap, but not close it, since the heavy work can truly depend on what settling decides.
