# Market history

## The problem

freqtrade never traded, because it decides on candles and `candleSnapshot` was refused. Hyperliquid's Rust SDK could not parse a market's context,
because `prevDayPx` and `dayNtlVlm` were null. Nobody could draw a chart.

The hot market makes 17,000 trades a second. freqtrade's first request is for up to 5,000 candles, which at one minute each are 5 billion trades. So the sums must exist
before anyone asks. They must also be the same at every gateway, and outlive restarts and the archive.

## Options

Only the last was built. The others were ruled out on paper.

| Where the sums are kept | Why not |
|---|---|
| In gateways, from the feed | A gateway has no disk, and one that restarts would differ from the rest |
| In the replicated state | It costs the matching thread something for every trade, and grows each checkpoint. It needs a rule and a model, and an upgraded venue would have no past |
| As a new kind of row in the records | Replicas compare the files that they make, so a mixed cluster could not begin with it, and older files would lack the rows. A file is ten seconds, so a week would still be 60,000 reads |
| In a replica's memory, 5,000 for each interval | 250 markets × 14 intervals × 5,000 × 80 bytes is up to 1.4 GB, and all of it would have to be saved |
| In an embedded database | Replicas store through `Disk`, so that tests can break it. The keys are a fixed grid that only grows at its end, which needs no tree |
| **In an index beside the archive, on each replica** | Chosen |

## The design

**One scan.** `Records::scan` takes a cursor and gives the next few blocks' trades, from the archive if that has them, and else from the fills in a Parquet file. It
reports blocks that were never recorded as a gap, and waits at those that a peer may yet supply. The candles know no other source. So there is no code for an upgrade, a restore, a lost disk or a damaged
file: each is a scan from the first block. The scan picks out only trades so far. Giving it streams and a filter is the way to replace the other readers of events.

**Three lengths.** Every interval is a multiple of 1 minute, 15 minutes or 4 hours. A request thus merges at most 40,000 stored candles. A file, or *tile*, has 240 candles of one
length for all markets, with a list of contents. A save therefore writes three files and a cursor, not 750, and a request reads only its own market's part.

**Crashes.** Each tile notes the block that it has reached, and the cursor is written last. Blocks that are read again after a crash are skipped tile by tile. The cursor lists the tiles, so that a lost one
does not look like a quiet time. A trade goes into the candle of its block's time, so time that steps back needs no case of its own.

**Exact for one block.** A gateway believes a reply once two replicas give the same one for the same block. The tiles therefore stay 30 blocks behind and take only confirmed blocks. Later
blocks are summed up one by one when a query first needs them, and added to each answer up to its block. A block is read at most twice, however many requests there are.

**The daily figures** are put together from short candles at both ends of the day and long ones between. Each candle keeps the price before its first trade. That gives `prevDayPx`, and
the price of a quiet interval, without a search backwards. A gateway shares one read among all callers for 250 ms, and never lets it fail a read of prices.

**The subscription** asks again from the last candle that it sent, when the daily figures show a trade. Following the trades in the gateway would be up to a second fresher. It would also
decode 17,000 trades a second for each interval, and be a second piece of code that makes candles.

**Funding rates** were already in the records, whose index knows which files have them. They needed nothing new.

## Figures

From `the_cost_of_candles`, in the optimised test build, on a host with a load of about 60 on 32 cores. There are 250 markets, each of which trades in every candle for 14 months. Its blocks hold only trades.

| | |
|---|---|
| Summing up 3.9 million trades, which is a minute at 65,000 a second | 0.51 s, or 130 ns each |
| 5,000 candles of 1 minute; of 2 hours, which is the worst | 1.8 ms; 8.4 ms |
| All markets' daily figures; the first time | 2.1 ms; 29 ms |
| The files | 502 MB |

The matching thread only hands the query on. Not measured: real blocks at peak, whose account updates must be decompressed too, and a rebuild from Parquet.

## Wrong guesses

- The first draft took "each tile knows its block" to be all that a crash needs. But a tile that is ahead of the cursor shares blocks with the newest ones that a query adds, which would count twice
  for a moment. Such a query is now refused until the scan has caught up.
- The first comparison of candles from Parquet with those from the archive failed. The fault was in the test's data, which gave a trade's two fills different prices.

## What is left

- A rebuild reads every file of the records, on one thread. For an old, busy venue that is far too slow. A replica should copy a peer's tiles, and a restore should keep those that end before its block.
