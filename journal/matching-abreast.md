# Markets match side by side, in runs of turns

## The problem

Every order of a block waits for its close, and one thread gave all held orders their turns. In `panic` that was half of the engine's critical path, and 31 to 35 ms after a burst.
A second thread numbered each update, and a third encoded it. One account's margin backs its orders in every market, so markets cannot simply be split. A prototype that did so, and only counted failed bounds, differed from the serial matcher by a few trades a second.

The floor is the total work over the threads, or the hot market's share of it if that is more. A fill is about 20 scattered cache lines in its shard, and 9 in its book.

## The options

Only the last was built. The others were reasoned through.

| Option | Why not |
|---|---|
| A new rule that turns go market by market. Shards test each surveyed account's worst case, and doubtful accounts' markets are matched serially | A serial market removes unfit makers, and so reaches orders that no survey listed. Their owners' fills in the other markets are then unproved, so the check must be repeated after each serial market. It also costs a rule and a change to the model |
| Call an account safe if it could afford all its open orders at the edge of the band | It needs no sums, but the band is 40%, so nobody with leverage passes |
| Stop only the doubted market, and let the others go on | An exact check there needs the account as of its turn, without later fills elsewhere. Those would have to be taken back |
| Book at once, and rewind on a failure | [It was tried before](lean-matcher.md#five-ways-to-match), and was slow and intricate |
| **Plan some turns, check the plan, and keep all before the first doubt** | Chosen. The turns stay in order of arrival, so no rule, hash or byte of the feed changes, and the model did not change |

## What was built

A *run* plans up to 4,096 turns by group of books, on a private copy of their fronts. Each shard then goes through its accounts' planned fills in the order of the turns, with the bounds that the serial matcher uses.
The run stands up to the first turn that anybody doubts. That is exact by induction: the first turn to differ from its plan would start from the planned state, and the check of that state would have doubted it.
Nothing but the bounds has changed by then, and the shards give back what they took for later turns.

Shards then book, number and encode their own accounts' updates. Each update carries its place, and the publisher interleaves them.

The planner knows takers that trade, rest or end unfilled, self-trades, and pending cancels to pass over. The check knows margin, caps, loss limits, maker protection, exits and closing orders.
Anything else is a doubt, so every rule about removing or refusing an order is still written once. The serial matcher has the doubted turn. If doubts come within 128 turns of each other, it has 256 turns, and then four times as many each time.

## Figures

`9618314e` ran in turns with this work, three times each, on an otherwise idle 32-core EPYC. Both were `trial` builds, so compare only within a row. The other changes of [the codecs](quick-codecs.md) are in the second build too, but touch other stages.
The engine's rows are from `alone --no-calls --threads 6 --path`. "Matching" is the path of `match`, `plan`, `check` and `book`. The old figure leaves out any wait for the thread that numbered the updates. Hashes were equal.

| | Before | After |
|---|---|---|
| `panic`, 14 s: matching, mean ms a block | 7.1; 6.6; 7.5 | 4.4; 4.3; 5.2 |
| The same, highest. The new figure adds up four stages' highest | 34.8; 30.7; 35.2 | 24.4; 21.2; 28.0 |
| The same, wall ms of all closes | 1,369; 1,243; 1,419 | 1,134; 1,120; 1,378 |
| The same, CPU ms of all closes and the encoding thread | 4,919; 4,597; 5,404 | 4,541; 4,595; 5,288 |
| 5 million a second, 2 s: matching, mean ms a block | 13.2; 11.9; 13.6 | 7.2; 7.8; 7.5 |
| The same, wall ms of all closes | 760; 386; 348 | 249; 269; 255 |
| `panic` on five replicas: order p99, ms | 1,176; 501; 904 | 510; 801; 995 |
| The processor time that the host took in those runs, s | 0.7; 0.8; 1.1 | 0.4; 5.5; 14.8 |
| One replica's p99 for a close, ms | 137; 90; 102 | 88; 100; 101 |
| Its p99 for publishing, ms | 16; 17; 20 | 8; 9; 6 |

**The cluster's p99 shows no gain.** It is made in the crash's first five seconds, in which a replica needs 270 to 800 ms just to reach a close. The engine's path in those seconds is under half of real time.
So we guess that the five replicas, the gateways and the generator lack cores there, which sharing work cannot cure. That was not tested.

On a busy machine, with four threads, these shares of the turns were side by side. Each gave the hash and the feed of the earlier build wherever both were run.

| Scenario | Side by side |
|---|---|
| `panic`, `huge-makers`, `thin-margin` | 99% |
| `real-vaults` | 98% |
| `thin-panic` | 48%, and nothing gained in its worst blocks. With pools trimmed, 51% |

## What each later step gained

- **Sizing a run by the distance between doubts.** At first a run grew fourfold after each success. In `thin-margin`, 162,000 turns were then planned in vain for 315,000 that stood. The square root of that distance made it 79,000.
- **Hashing fills at a run's end.** Reading bytes that were just written waits for every earlier store, which was two thirds of the samples in the code that wrote a fill's update. It was not timed by itself.
- **Closing and fill-or-kill orders.** No scenario has many, so nothing was measured. They are there because a real crash does.

## Wrong guesses

- **That the order of turns had to change.** With a cut at the first doubt, order ids and budgets of work are a running sum, which is little work for one thread.
- **That `panic`'s doubts were about margin.** All 192 that we traced were held orders which a smaller one had replaced. Such an order now keeps its id.

## Checking the check

`abreast.rs`, among the model's tests, has a few accounts trade in up to 18 markets, up to 6% through the mark, after withdrawing all that they can. Each history adds exits, closing orders, brackets, isolation, protection, a loss limit, caps, small budgets, jumps or a narrow band.
The engine runs it with 1 to 8 threads, or with shuffled tasks, and must give the model's updates and the plain engine's order and hash.

We planted 31 faults, one at a time, of which the random histories caught 27, each within its first 30 seeds. Among them: not taking a cost off the bound, not giving it back, leaving out the fee, the doubt or a cap, passing all takers or all makers, and forgetting a position, a loss limit or a protection between two fills.
The other four needed histories of their own, which now catch them: an order that meets a thousand others, a customer's share of the steps, a throttled account, and a close that uncovers an order.

## What is left

- A thin crash has a doubt every few turns, and so stays serial.
- Isolated orders, resting exits, and a close that takes a stop with it all end a run. A venue on which more than one turn in a hundred has them gains nothing.
- Planning is bound by the hot market's survey. It could run beside the booking of the run before, for about a tenth of a close.
