# One set of checks for an order

## The problem

A place, a cancel, a replace, a modify and a mass quote were each written twice: for the whole engine, and for one shard. Both copies had their own `enter` and `check_entry`. A third copy, `is_decided`, foretold whether a shard could decide every level of a ladder, and the engine panicked if it was wrong.
Each of the changes in [fences.md](fences.md) would have had to be made in all three.

## Options

| Option | Outcome |
|---|---|
| Let the shard's acceptor do everything but match, and have the engine finish up | Not built. Triggers, dooms, lazy ladders and isolated stakes need the engine in the middle of a change, and their order shows in the state |
| Drop the direct way, and leave the whole engine and the stages | Not built. Programs' quotes take it, and settling is on the critical path |
| **A trait whose provided methods are the rules** | Chosen. `accepting.rs` has every check and result. `whole.rs` and `in_shard.rs` only answer for the books and make the changes |

The books' one uncertain answer became a value: an order crosses, does not, or is not known to yet. Fences then needed no new check, only a better answer.

A ladder now parks at the level that its shard cannot decide, and the whole engine goes on from there. The books are filed up to and including its place first. The random test of the stages counts such ladders.

Operations return an `Outcome`, so programs' calls no longer search the events. Whether takers wait is an argument.

## Old rules

One gate, `has_fast_paths`, keeps rules 1 to 5 off the stages, the direct way and lazy ladders. One result had depended on the path. Under rules 4, a plain quote that took the direct way escaped the limit on orders met in vain. `Whole::is_spared` now states those conditions.

Under rules 5, a block of `peak` now has a critical path of 35.0 ms with six threads, against 17.8, for 7% less CPU time and the same hash. Only the tail of an old log runs that way.

## Cost

These are means of the critical path in `alone`, for four seconds of `climb`'s traffic at 3 million operations a second. Both builds ran side by side on a busy host, with six threads each.

| | Accepting, ms a block | Median settling, ms |
|---|---|---|
| Before | 16.6, 16.6 | 37.9, 39.7 |
| First version, with the first fences | 17.6, 17.3 | 41.0, 43.6 |
| Before, in a later run | 18.5 | 50.9 |
| Final | 18.8 | 48.0 |

We had assumed that the compiler would inline a closure that has one caller. With the larger body it did not, and a place took a fifth longer. The stages now use no closure there, and the direct way marks its own.

## Not done

`action`, `is_lazy`, `is_trying` and `is_firing_older` are still fields of the state. The first is also a meter that 30 places read or charge, and the others are read deep in the matcher. The machine still looks at the last event to echo a rejected place.
