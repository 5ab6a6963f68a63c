# What the fixes of 0.8.0 cost

## The problem

Rules 8 reckon every flow of money in one place, and gateways charge what parties share to each of them. Both could slow `peak`.

## How it was measured

0.7.0, `7fe18e97`, ran in turns with `620f8d76`, each under its newest rules and as a release build. Later fixes were not measured.
The machine was a 32-core AMD EPYC of family 25 that ran nothing else. There was no warm-up, and no run is left out.
Each run was `kestrel bench peak.toml --report report.json`, where `peak.toml` begins with `spins_per_us = 111`.

Every run acknowledged all 9,000,004 operations. Nothing was refused or unanswered, and there was no violation or election.
"Stolen" is the processor time that the host took.

| Run | Build | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Cores: replicas, gateways |
|---|---|---|---|---|---|
| 1 | 0.7.0 | 14.11 | 85, 163, 207 | 19.40 | 14.8, 5.33 |
| 2 | `620f8d76` | 9.98 | 86, 192, 255 | 16.71 | 14.5, 5.29 |
| 3 | 0.7.0 | 1.64 | 71, 127, 171 | 4.03 | 17.3, 4.45 |
| 4 | `620f8d76` | 0.35 | 65, 114, 122 | 2.11 | 15.9, 4.56 |
| 5 | 0.7.0 | 0.31 | 72, 129, 152 | 3.33 | 17.7, 4.44 |
| 6 | `620f8d76` | 0.62 | 65, 114, 124 | 2.11 | 16.0, 4.57 |

## What it shows

In the two quiet turns the fixes cost gateways 0.1 core, and orders waited less. We do not know which change did that.
In the turn that the host disturbed, the order p99 was 29 ms worse. One pair cannot tell noise from a cost under strain.
The medians differ by less than 0.7.0's own range, so this proves no gain. No run reaches 110 ms.
