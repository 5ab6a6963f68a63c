# What uneven load showed

The contract's load is smooth, and real load is not. These scenarios were written to find what an
even 300,000 operations a second hides. Each was run once, between 2c7c77a and 44d4d26, on a 32-core
Xeon machine with other work at idle priority. `peak` itself gave 120 to 145 ms there at the time.
None had a violation, and only `overload` had a refusal.

| Scenario | Order p99, ms | What it showed |
|---|---|---|
| `huge-makers` | 136 | One connection can carry half the flow. The gateways took 0.8 cores, against 3 for 40,000 connections. |
| `idle-night` | 153 | The first second after 20 s of silence was the busy phase's best, at 109 ms. |
| `bursts` | 178 | The generator was 21 ms late at p99, so some of this is its own. |
| `moving-hot-market` | 210 | No step showed when the hot market moved. The worst second was before the first move. |
| `stalled-readers` | 160, for the others | 1,000 makers with two thirds of the flow stopped reading for 10 s. None was dropped, and no gateway passed 212 MiB. |
| `mass-reconnect` | 204, for the others | 20,000 makers returned together, and their oldest orders were answered about 0.85 s later. |
| `crash-day` | 176 | From a price to its last liquidation took 218 ms at the median, and 3,958 ms at worst. |
| `overload` | 1,898 | The leader stayed, and p99 was back to 117 ms in the third second after. See [overload](overload.md) for what changed next. |

The guess was that each shape would find its own weak spot. Instead the runs with a bad tail had
one thing in common: some replica took 100 to 600 ms over settling a slow block, for which the window
allows about 70. The next fast block waits behind that. Five replicas settle at the same moment on
this machine, and then compete for cores with their own planners.

## The soak's first mix was wrong

To hold the book steady, the first draft sent twice as many cancels as places. But a cancel with
nothing to remove becomes a place, so every pair of maker and market that is ever drawn keeps about
one order, and there are ten million pairs. The scenario now has each maker cancel everything once in a
hundred operations.

It ran for 30 minutes at a tenth of its size, starved of cores by other runs, which caused 46
elections and made its waits meaningless. There was no violation. From the sixth minute on, the five
replicas together held 4.1 to 5.2 GB of memory and 2.9 to 3.6 GB of disk, with no trend in open files.
Each one's state grew from 103 to 157 MB, ever more slowly.

## The soak at full size

At eb7d2c3, on a 32-core EPYC, p99, disk and open files were level for the 30 minutes, but memory was not. For one replica:

| Minute | 3 | 8 | 15 | 23 | 30 |
|---|---|---|---|---|---|
| State, GB | 0.44 | 0.65 | 0.89 | 1.01 | 1.09 |
| Memory, GB | 1.7 | 2.4 | 2.7 | 3.0 | 3.2 |

The mix holds the book steady, but not the stakes. Each pair of maker and market keeps its row once it has been used, and its position once it has traded, and this load
goes on drawing new pairs from ten million. That bounds the state at roughly 1.3 GB. The boundary view holds a second copy of the stakes, which explains most of memory's
faster growth; the rest was not traced, and no run has reached the bound. Freeing empty stakes, and sharing unchanged ones with the view, are what would help.
