# What is left of a call for the matching thread

**Problem.** Five replicas on one machine keep up with a scenario only if one slow block settles in about 55 ms here. After
[the planner's repair](planner.md#settings), `peak` took 38 and `hot-programs` 73. Under half of the second was trading. The rest was
following each plan through another core's memory, hashing its keys, and passing a message for each of a script's host calls.

Times are ms of the matching thread for a slow block with its seal, on a shared 32-core EPYC. They come from `alone`, or from a replay of the
entries that it makes. Builds ran side by side. The machine's load was between 50 and 250, so **compare only within a row**, and take differences under a fifth for noise.
Counts and state hashes repeat exactly.

## What we did not build

These bounds come from the dependencies that calls had in recorded blocks. They assume unlimited cores and free hand-overs, and omit the seal.

| | `peak` | `hot-programs` | `real-vaults` | `secured-loans` | `vault-storm` | `panic` |
|---|---|---|---|---|---|---|
| One thread | 34 | 70 | 79 | 51 | 130 | 65 |
| Only the fast lane's actions | 19 | 41 | 47 | 25 | 89 | 45 |
| With the scripts that decide them | 25 | 60 | 68 | 41 | 118 | 55 |
| Calls side by side, credits commuting | 13 | 44 | 59 | 16 | 100 | 15 |

| Option | Why not |
|---|---|
| Block-STM, or any parallel schedule | At best 1.3 to 1.6 times where vaults are hot, by the last row. Only `panic` could gain four times |
| A thread for the lane and one for the books | A script needs each reply before its next action, so the third row is the limit |
| Overlap the next fast block | At most 2% of its placements could start before the window's last tenth |
| Plan again just before the close | In `hot-programs` no rebalance, 3% of redemptions and 5% of deposits then got the planned replies |
| Settle a call at its first boundary | With 1,000 light calls a second on five replicas, p99 fell from 2.01 to 1.11 s. But a read could miss its sender's own acknowledged order |
| Another interpreter | On the load's loop Stitch equals `wasmi`, and `tinywasm` is nine times slower. A redemption takes 80 µs in `wasmi`, and 468 in Pulley |
| A compiler | That redemption takes 132 µs from Winch and 16 from Cranelift, which would leave an estimated 0.4 of planning. But it compiles for 390 ms against 9, and needs new gas rules: a portable counter differed by up to 3.4% |
| Replicas share their plans | An estimated 0.4 of planning too. But three replicas could no longer outvote a wrong pair |

## The prototypes

| Three runs each | `peak` | `hot-programs` | `real-vaults` | `secured-loans` | `vault-storm` |
|---|---|---|---|---|---|
| The repair | 38 | 73 | 67 | 51 | 122 |
| With [lazy ladders](lazy-ladders.md) | 37 | 64 | 58 | 38 | 111 |
| With quiet calls | 31 | 70 | 60 | 42 | 114 |
| With flat scripts | 36 | 68 | 66 | 47 | 121 |
| With all three | 25 | 52 | 43 | 33 | 81 |

**Quiet calls** had a planner check finished calls' storage, and left their writes owing until someone looked. That was a second way to settle, which
skipped the memory limit and could not undo a trial that went past the seal's count. We built an *agenda* instead. Planners copy their plans into flat lists
in order, and turn each key into an index. Settling still confirms every read, but by comparing two integers, and a write is a store with a journal entry. So there is one way to
confirm a plan, a surprise needs no tracking of dependants, and the limit and undoing are exact. About 13,500 of `peak`'s 15,000 calls are quiet, and 10,000 of `hot-programs`'.

**Flat scripts** had a second interpreter, which declined anything unusual. We kept the one. A parked script is packed as its differences from a template that equal scripts share,
and its storage, transfers and valuations are plain calls into the host. `hot-programs` has 7,200 messages left.

## Each change

| Change | Scenario | Before | After |
|---|---|---|---|
| The agenda and scripts in place, with the next two rows | `hot-programs` | 90.5 | 74.8 |
| Events and receipts leave as shared parts, uncopied, and are freed elsewhere | The same: putting out | 5.3 | 0.8 |
| The queue's tickets and edit lists are made on other threads | The same: the seal | 8.8 | 7.3 |
| Lazy ladders | `hot-programs` | 77 | 60 |
| A script's first order is fetched ahead, boxes are reused, and viewers are compared once | `hot-programs`; `panic` | 56.5; 53.8 | 49.5; 50.5 |
| [Scripts wait for what a parked script may write](bugs/first-block-reran-every-deposit.md) | `hot-programs`, first block | 246 | 80 |

The agenda and scripts in place share their structures, and were not timed apart. The last row's two runs were not side by side.

## In all

These are from `cargo run --release -p kestrel-bench --example alone -- scenarios/NAME.toml --seconds 8`: the median second with calls, and of that the median of three runs, side by side, with takers held.
`panic` and `call-flood` have only their two heavy seconds.

| | 5452e1cc | 9b45e0cb, with the repair | 68af54bb | Its first block, against the repair's |
|---|---|---|---|---|
| `peak` | 58 | 45 | 33 | 44 against 107 |
| `hot-programs` | 136 | 81 | 69 | 69 against 279 |
| `real-vaults` | 121 | 72 | 61 | 66 against 252 |
| `secured-loans` | 264 | 61 | 41 | 41 against 67 |
| `vault-storm` | 151 | 132 | 110 | 187 against 481 |
| `hot-programs-2x` | 288 | 162 | 118 | 183 against 409 |
| `panic` | 167 | 116 | 97 | |
| `call-flood` | 175 | 211 | 141 | |

We had aimed for a third of the first column in `peak`, and 0.3 in `hot-programs`. We got 0.57 and 0.51. That is also less than the single changes add up to. The exchange was split into shards between the last two
commits, and in these runs its orders took about a fifth longer on one thread. Settling uses the same code, so that may be the difference. We have not isolated it.

## How it is checked

The reference model runs every call in a plain interpreter, with no plan. Beside its differential test,
`a_leader_that_planned_and_tried_more_than_the_log_keeps_ends_with_the_same_results` has a leader plan part of each block of random programs,
try past the seal's count, and undo the rest, with memory nearly full. The other tests in `shortcuts.rs` count quiet calls, messages and interpreted calls.

## What is left

Three quarters of settling is now the exchange. Of 60 ms in `hot-programs`, booking fills takes about 12, mostly waiting for the makers' rows. The seal takes 5.5, of which 2 collect the
sessions' and streams' edits. Walking the agenda takes 3.7, and scripts' steps 2.5. [A later entry](after-a-boundary.md#the-engine) has what came of a path for programs' own orders, and of a profile-guided build.
