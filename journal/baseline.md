# The baseline

The baseline is the commit `9c2c41f6de83`. Later versions are compared with it on `core.toml`.

The whole path first ran at `37bbf8c`, where `smoke.toml` passed with an order p99 of 105 ms and a gap
of 106 ms when the leader was killed. The baseline is the first commit that was also seen to pass all of
`.ci/run`, with the documents in place. It already holds most features and some tuning, so it flatters
no later comparison.

## Its figures

`core.toml`: 300,000 operations a second from 40,000 connections, and 15,000 calls a second, for 30 s.
Three runs on a 32-core AMD EPYC virtual machine that ran nothing else, alternating with `2ad67e4`. In all
six, nothing was refused, rejected or unanswered, and no promise was violated.

| | Order p50, ms | Order p99, ms | Order p99.9, ms | Call p99, s |
|---|---|---|---|---|
| `baseline` | 70, 69, 68 | 178.9, 135.0, 132.7 | 257, 156, 149 | 2.9, 2.1, 2.1 |
| `2ad67e4` | 68, 70, 69 | 132.9, 152.9, 140.9 | 148, 216, 195 | 2.1, 2.1, 2.1 |

The aim for the baseline was a p99 of 150 ms, which two of its three runs met. The later commit has a
shorter seal and a longer settling window. Its median lies inside the baseline's range, so on this
scenario that work shows no gain.

## A wrong guess

The first full run gave a p99 of 1,468 ms, with calls 40 s late, and a second gave 1,047 ms. Both shared
their machine with compilers, and the cluster and its load got about 12 of the 32 cores. The generator's own
lateness, 630 ms at p99 in the second, is what gave that away.
