# Clients go back to their gateway

## The problem

A stopping gateway dealt its clients evenly to the others, and nobody moved back. So a roll heaped
them on the gateways that had not restarted yet. On [separate machines](fault-runs.md) the last of eight went
from 5,024 connections to 12,176, orders waited up to 2 s, and the roll left it with 131. The last of
four would be due 23,700 of 40,000, which is past the limit on open files.

## The options

Only the last was built. The figures of the others are reasoned.

| Option | For | Against |
|---|---|---|
| Gateways above the mean say goodbye to some clients | Works on every client, however old | Gateways must learn each other's counts. A goodbye names no target, so with eight gateways six moves in seven are wasted |
| A goodbye that names the target | No wasted move | The same counts, and still only for new clients |
| Each client has a home, and just dials it now and then | The simplest | While home is down, or up without a feed, every try interrupts the client |
| The same, but a second connection looks first | No gateway needs to know of another. A client moves only to a gateway that serves | Two handshakes for a move. Clients of the first release stay where they land |

`Itinerary` says where a client goes and when, and `Scout` judges the home. Neither has a socket, so
the client and the load generator share them. Before, they had differed: after a crash the client took
the next gateway in the file, which doubled that one's load.

`kestrel cluster wait` cannot insist on an even spread, since a client may be tied to one gateway. It
ends at 98% of the mean, or when the count has not grown for longer than a return takes.

## Measured

Four gateways, 4,000 makers and 12,000 operations a second, while every node restarts. One run each
of the dev profile on a busy 32-core machine, with counts read once a second. Nothing was refused.

| | Most on one gateway | Afterwards | Order p99.9 | Longest wait |
|---|---|---|---|---|
| Before | 2,184 | 1,817, 1,360, 827, 0 | 280 ms | 344 ms |
| With homes | 1,344 | 1,004, 1,000, 1,000, 1,000 | 178 ms | 295 ms |
| And goodbyes just after a close | Not read | Not read | 177 ms | 205 ms |

A gateway's turn now takes 5 s here, where it took 2. The machine was less busy in the last run.

## A wrong guess

That a move costs two blocks whenever it happens. A goodbye late in a block can find a request that is
already a block old, and the logon then misses that close, which makes three. So gateways say goodbye
just after a close, and scouts report just after one.
