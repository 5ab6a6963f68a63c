# Cheaper bytes: quick codecs, no merge, and a smaller sort

## The problem

At 5 million operations a second, decoding, encoding and hashing took over a third of the engine's CPU time, against floors of about 20 ns an operation each. The matching thread also copied every answer into the order of the log, which was 3 to 4 ms of each block's critical path.

## The options

| Question | Options | Choice |
|---|---|---|
| Decoding | A faster `serde` decoder for all messages, or a few operations by hand | By hand. It gives up on anything else, damaged input included, so errors are the general decoder's. A whole decoder would have to match postcard's refusals too |
| Encoding | Unchecked writes, as in the prototype, or room that is set aside once an event | Room, which needs no `unsafe` |
| The merge | Let the feed's order depend on shards, or keep it and move the copying | Keep it. Digests, archives and records all go by that order, and equal bytes with one thread are our strongest test. Each shard notes a place with each update, and the publisher interleaves them |
| Rules 6 | Keep their merge and their queue of half-encoded updates, or run them in turn | In turn. They are live only until an upgrade is activated |
| Hashing | A quicker sort, or fewer entries | Fewer. Most orders come and go within a boundary, and one bit for each new id finds them |

## Figures

`9618314e` ran in turns with these changes and [runs of turns](matching-abreast.md), three times each, on an otherwise idle 32-core EPYC. Both were `trial` builds of `alone --no-calls --threads 6 --path`.
The changes were not built apart. Each row is a stage that only the named change touches.

| Change | Figure | Before | After |
|---|---|---|---|
| Quick decoding, and one foresight | The decoding thread's CPU ms for 10 million operations | 979; 1,037; 912 | 580; 642; 605 |
| | The same for 14 s of `panic` | 701; 758; 782 | 475; 524; 633 |
| Quick encoding, less the noting of held orders that has moved there | The path of `encode` at 5 million a second, ms a block | 6.1; 5.7; 6.0 | 5.1; 5.5; 5.4 |
| | The same in `panic` | 1.0; 1.0; 1.1 | 1.1; 1.1; 1.4 |
| No merge | Its path at 5 million a second, ms a block | 3.9; 3.3; 3.9 | 0 |
| | The same in `panic` | 1.1; 1.0; 1.3 | 0 |
| The smaller sort | Hashing's CPU ms for 10 million operations | 1,196; 915; 947 | 712; 659; 673 |
| | The same for `panic` | 1,383; 1,157; 1,220 | 1,060; 1,240; 1,310 |
| All, with runs of turns | The encoding thread's CPU ms for 10 million operations | 307; 264; 323 | 91; 106; 102 |
| | The same for `panic` | 936; 918; 1,069 | 305; 336; 358 |
| | The whole path at 5 million a second, ms a block | 75.5; 68.4; 76.0 | 59.7; 62.7; 59.3 |
| | All CPU time there, ns an operation | 850; 764; 820 | 658; 685; 647 |

The goal was half the time and 0.6 of the CPU time. These changes give 0.8 of each. In both builds, 22 to 25 ms of that path were requests that a shrink had parked, which a later rule has removed.
Most of that was filing, which only moved to its own stage. With that rule, `34cc09cf` ran in turns with `8ce53072` on a very busy machine. Its path was 80, 79 and 72 ms against 114, 107 and 98, and its CPU time 0.76, 0.82 and 0.83.
Accepting was then 38% of the path, the hot market's filing 32%, matching 16% and encoding 10%.
The smaller sort shows no gain in `panic`, where positions are most of the entries.

## What it costs

- **Rules 6 use one thread for requests.** On a very busy machine, `alone scenarios/peak.toml --rules 6 --threads 4` has a path of 40 ms a block, against 17 with stages. So `peak` fits during an upgrade, but a venue at more than twice that rate may fall behind until it activates rules 7.
- **A piece that was sorted for stages, and may not use them, is foreseen by the matching thread.** That happens under rules 6, and while any market does not hold takers. It was not timed by itself.

## Wrong guesses

- **That the numbers were the cost of decoding.** Once they took no branches, 40% of the decoder's samples were on one copy: an operation was built on the stack in narrow stores, and moved in wide ones. It is now built in its place.
- **That encoding would fall by a fifth, as in the prototype.** Its time is in reading events that have left the cache, and in one unpredictable branch for each.

## What is left

- The hot market's filing is one task. Its profile is flat, with a little over a quarter in the queues' links.
- Filing one piece while the next is accepted was not built. The books mark crossing orders in slots that the shards may be changing, and a parked request needs them filed up to its place and no further.
- An account's requests after one of its calls run on the matching thread. That is two thirds of the path in `huge-makers`.
