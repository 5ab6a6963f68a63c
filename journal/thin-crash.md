# A crash in which makers fail too

## The problem

In `thin-panic`, makers use most of their margin, so a fall leaves thousands of them short. Takers found their quotes one at a time. Each cost an exact check of up to 250 stakes, and then doomed the rest of that side. One thread removed the doomed orders, and cancelled those of every liquidated maker.

## Figures

These are means of the critical path in `alone`, in ms a block, over the first 16 seconds with six threads. Each group ran side by side on a very busy host. Nothing here ran on a cluster.

| | All | Matching | Waterfall | Trimming | Doomed | Worst block |
|---|---|---|---|---|---|---|
| Before | 62.1 | 20.0 | 14.2 | | 4.1 | 378 |
| Shards remove doomed orders | 61.0 | 21.3 | 14.4 | | 0.8 | 354 |
| The same, run 1 | 65.9 | 23.2 | 15.6 | | 0.9 | 377 |
| With trimming | 52.9 | 16.5 | 8.5 | 2.0 | 0.2 | 380 |
| The same, run 2 | 57.8 | 19.8 | 13.8 | | 0.8 | 365 |
| With trimming | 45.8 | 13.8 | 7.8 | 1.9 | 0.2 | 334 |

So trimming takes a fifth off the mean, and the blocks after a move of the marks take about half as long. **It does nothing for the worst block,** which is the one with the new prices. That block also follows the settling, which is unbounded here. Settling took about as long as before in all: 1,168 ms against 1,184 in run 2.

## Doomed orders

Each shard lists its stakes' turns. The engine goes through them in the old order and cuts them to the budget, and the shards and the books then remove side by side. The hash is the same.
The prototype fell back to one thread for triggers and isolated stakes. Shards now hand those on, so the serial code is gone.

## Trimming

| Option | Outcome |
|---|---|
| Doom a short pool's quotes, which needs almost no new rule | Not built. A maker has about one order in each market, so a doom for each stake costs as much as the removal, and doomed orders block post-only quotes |
| Go on from a cursor when the budget is used up | Not built. Trimming only saves takers' work, so it may stop. Covered pools cost no looks, so the next move reaches the others |
| Waves, which cancel the orders of all the pools that a round will reach | Folded in. A failing pool loses all its quotes when it is trimmed, so no round needs to know its reach beforehand |

The markets are chosen by the margin that their orders hold, before any order is looked at. So a shard can list whole pools, and the choice among them is by account, whatever the shards.

The reference model was written from the manual alone. It differed in one point: the text said "a mark that can liquidate", and the model also counted a delisted market's price. The text now names the two statuses. After that the two agreed.

## What that left

In the block with new prices, at a load that about doubles these times:

| Part | ms |
|---|---|
| Finding the short pools, mostly by summing their stakes | 19 to 34 |
| Removing 200,000 quotes: in shards, from books, and joining the events | 8 to 11, 4 to 5, and 4 to 6 |
| Listing suspects | 3 to 18 |
| Bankrupts | 2 to 23 |
| Failing pools | 16 to 56 |
| Booking | 3 to 19 |
| Deleveraging, late in the crash | 13 to 18 |

For a few more blocks, closing makers with many positions takes 30 to 65 ms each. That profile is flat, at about 1 µs a position. Pricing the takeover, its fee and its two legs are about half of it. [Waves](waves.md) moved that into the shards.
