# Loading ahead on one thread

## The problem

Where a market does not hold takers, and under rules 4, requests run on one thread. That path has been slower than `5452e1cc` since
[the state was split](sharding-the-state.md). In seven runs each of `alone --no-calls --seconds 5` on `peak` with `hold_takers = false`,
an operation took 627 ns (532 to 658) against the release's 513 (473 to 548). The host was a 32-core EPYC virtual machine at a load average of 35 to 90.

One profile of each, taken side by side, gave these samples. Fee tiers, statuses, brackets and debts did not stand out in it, but they were not timed by themselves.

| Part | Now | `5452e1cc` |
|---|---|---|
| Loading ahead | 2,210 | 2,268 |
| Places | 1,587 | 1,435 |
| Cancels | 1,080 | 888 |
| Replaces | 595 | 504 |
| The loop over requests | 1,205 | 534 |
| Fills | 993 | 588 |

## How to see one percent on a busy host

Whole runs differed by 20% and more, so seven of each variant showed only that batches of 16 or 32 operations are worse than batches of 8.
A trial build therefore drew one variant at random for every 256 requests, and timed the last 192 of them. Each time was divided by the median of its 16 neighbours.
About 5,000 stretches for each variant gave a standard error of 0.3% in a quarter of a minute. This cannot show a cost that comes later, such as a line pushed out of the cache.

## What was tried

| Change, by itself | Time for orders, in each series |
|---|---|
| **Load the market's terms, mark and cap in an operation's last step of loading** | **−2.3%, −1.5%** |
| Take the last step six operations before a batch, and not a whole batch before | −1.2%, −1.2% |
| The same with two operations | −1.7% |
| Load a removal's account in its fourth step, and not its first | −0.6%, −0.8% |
| Load a taker's whole market and its ranking | −0.5% |
| Claim room in the lists of touched sessions and streams | −0.2% |
| Load the name and the stake a second time, or a removal's neighbours one step later | −0.1% each |
| Load only the first cache line of a key | +0.2% |
| Inline the closure of a replace | +0.3% |
| Load one bucket for a new name, and not two | +0.8% |
| Load the senders of 8 requests together, or of 16 | +0.9%, or +2.1% |

**I had expected most from loading senders together,** since a fifth of the loop's samples lie on the prefetches of a key and its session. It was slower.

## The choice

Only the market is now loaded ahead. A market's row takes 480 bytes, and about 250 samples lay on reads of it, probably because a quiet market leaves the cache between two of its orders.
Shards do not load it, as that was not timed. The next changes in the table would bring the gain to about 3%, but shards share that code and were not timed with it.

In nine whole runs each, in shuffled order, an operation took 781 ns (737 to 843) before the change and 765 (758 to 808) after it, with the same hash.
That difference is within their noise. The release took 623 (609 to 658) beside them.

**The serial path is still a fifth to a third slower than `5452e1cc`.** No change to loading ahead came near that gap. In the profile, about 70% of it is in the loop over requests and in fills.
The release found a session in two dependent loads, where there are now three, and it booked a fill without first listing it. Undoing either is untried.
