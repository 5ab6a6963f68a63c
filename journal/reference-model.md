# A reference model written from the docs

## The problem

The engine is fast because it caches margin, finds failing accounts without scanning, plans calls
ahead and undoes through a journal. Each of those can give a wrong answer that all five replicas
agree on, so hashes prove nothing about them. Tests with expected values cover only the cases that
their author thought of, and their author also wrote the engine.

## Options

| Option | Why not |
|---|---|
| Invariants only: conservation, no crossed book | A fill at the wrong queue place, or a read from a later block, breaks none. |
| Compare the engine with itself under other schedules | Kept, since it is cheap. It cannot see a rule that is wrong under every schedule. |
| A model that reuses the exchange and checks only the slow lane | Half the size, but margin and liquidation are where the caching is. |
| **A whole venue, written from the docs without reading the engine's rules** | Chosen. It also tests that the docs fix every result. |

The model takes a snapshot by cloning everything, and reverts by putting a clone back. It finds
failing accounts by looking at all of them. It keeps one index, each book's order, because the
bounds on a block's work need histories of 70,000 orders. It shares the interpreter: a second
WebAssembly engine would only have tested `wasmi`.

## What it found

The fast lane agreed on the first run, and on 3,000 seeds after it. The finds were at the seams.

| Found by | Fault |
|---|---|
| Reading two docs side by side | A program's work was priced by counting its fills and removals. A fill-or-kill order that fails walks up to 1,000 orders and leaves no event. One call could have bought 16 million steps on the matching thread of every replica. Work is now counted in steps. |
| Seed 58 | `RequireMargin` was documented as withdrawable margin and built as free margin. The docs changed. |
| Seed 22, once the test also caught up by applying changes | A dry run left a level marked as changed. After a catch-up from a peer's changes, the next block put out a book delta that no other replica did, so the replica diverged. It needed a dry run, a catch-up and the same level, in that order. |
| The checker, on a cluster | Trades made by a program's liquidation were in no receipt, so a client could not tell them from the remains of a reverted call. Weakening the check was the easy fix; receipts list them instead. |

## Does agreement mean anything?

Agreeing at once was suspicious. So 46 small changes were planted in the model, one at a time: a
rounding, `<` for `<=`, a read from the wrong state. Each should make it disagree with the engine.

| Tests | Caught |
|---|---|
| Random histories, and the first scripted ones | 38 |
| With four more scripted histories | 45 |

The wrong guess was that random histories would reach the corners of liquidation. They had
thousands of liquidations, but hardly any by a program that a later call then read, and none large
enough to meet a bound. The one left changes a count that programs cannot read.

Each random test also fails if a listed kind of event never came up, so that a change to the
generator cannot quietly empty it. The first generator wasted most of its cancels and replaces:
343,000 were `Gone` and 35,000 hit. It now looks at the model's live orders.

## Replaying a real cluster

An answer carries its request's number within the block. With block heads, that rebuilds the log
from what clients saw, without trusting any replica's files, so the same model judges real processes
under faults. A 75 s run with 111,000 requests and 4,400 calls is checked and replayed in 1.4 s.

One thing was missed: requests run at the time of the *previous* close, and a client that reconnects
may never see an empty block. Guessing that time gave a false alarm in one of six runs with
overlapping crashes. The process tests now take those times from an archive. `kestrel check` still
guesses, and says so beside any difference.

## Taking over at an activation

The model has only the newest rules. So in a history that began under earlier ones, about half of the simulator's, the engine
stood in to the end, and was compared with itself even after the activation.

| Option | Why not |
|---|---|
| Every version's rules in the model (reasoned) | It would keep the levy and thirty gates, and stop being obvious. Recorded logs already pin those rules |
| The state from queries (reasoned) | None shows dooms, cursors, meters or a jump's clock |
| An export from the engine after its activation (reasoned) | It would follow each change of the engine's state, and take the activation itself on trust |
| **The last boundary's records, read by the model's own decoder** (built) | Chosen. Released formats never change, and the model does the activation from the docs |

It takes 300 lines, and fails on any byte that it does not understand. With the cap on a premium planted 2.5% too low in
rules 4, the histories with an activation now fail at their first seed.

A replay had a like gap: it took an overrun's gas from the receipt that it was checking. The log has the figure, but clients do
not. So the model runs the call where it slipped, and allows no more than it used there.

## Rules 4

The waterfall agreed with its description at once. The other new rules did not, in eight places. In each the
docs had left a choice, such as whether a taker's unfilled rest counts as open, and the model took the engine's.

Agreement shows only that the docs describe the engine. The one wrong result was in both: an order that only doubt in another
market made unaffordable doomed its owner's other bids, and a stop then sold 4% lower. It was found by reading the rules against
their promises, and then shown on a running venue.

The random histories had almost stopped reaching the fund: 120 of them had 34 sales by it, and no debt. New thin accounts every
eight blocks about doubled the sales, and brought debt. None of them has a program's liquidation that earns a fee, so that is
scripted.
