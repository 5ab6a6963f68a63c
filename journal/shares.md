# Sending each gateway only its share

## The problem

Every gateway took the whole output, twice. With twelve that is 24 times the bytes that anybody reads, and every shard of every
gateway looked at every item. The obstacle was agreement: a gateway checks what it was fed against a digest of the whole block from two replicas.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| One feed | Half the bytes, still growing with gateways, and a slow follower costs a gap |
| Each gateway lists its accounts, and replicas vouch for that list | The least bytes for any placing of clients. But all five replicas must change lists at the same block, so every logon waits for one more, and a client that moves finds none of its past in memory |
| A hash tree over accounts | Proofs for 3,000 scattered accounts are larger than their updates |
| 120 fixed parts, each with a digest, and homes that follow from the account | Chosen. Vouches are the same for everybody, so only a gateway's two feeds need to know its share |

A change of share reuses what already existed for a wrong feed: drop the open block, and take it again. A shard names a new part ahead of
the requests and look-ups that need it, so a logon waits for nothing more. Clients that ignore their home, such as those of HTTP or of older
releases, widen their gateway's share, at worst to everything, as before.

The race is a narrowing that crosses a logon. A follower could then miss a block, with no later item to show it. So whoever
follows a part that comes back reads its history again.
The first tests passed with that rule taken out, since their uplink and shard take turns on one thread. The one that fails without it gives the shard its messages by hand.

## Measured

Twelve gateways, 12,000 makers, 200,000 operations and 1,000 calls a second, with compressed feeds. One build, with `--share-from-kib` at its default and
out of reach; one run each, on 32 cores with a load average of 65, so processor times are high and waits meaningless.

| | Whole feeds | Shares |
|---|---|---|
| Into all gateways, MB/s | 81.2 | 10.7 |
| Gateways' cores: uplinks; shards; HTTP's shards | 1.84; 2.23; 0.23 | 1.19; 1.81; 0.14 |
| Replicas' cores: sockets; publishers | 1.37; 0.40 | 1.07; 0.36 |

Both sides of that comparison compute the parts' digests.

## On paper: 100,000 connections and 1,000 markets

A feed is 50 bytes an operation. Twenty gateways have 5,000 connections and six parts each. At 300,000 operations a second each takes 0.75 MB/s from each of two
followers, and a follower sends 7.5 MB/s in all, where it sent 150. At 5,000,000 those are 12.5 and 125, so compressed feeds fit 1 Gbit/s. What still grows with the gateways is 11 kB/s of vouches
a link, and the trades and book deltas, which go whole to any gateway that has one watcher of them. Past 120 gateways, some would be nobody's home.

## Not done: fewer packets to the leader

A shard forwards about once a millisecond, 18,000 packets a second in the run above. Holding forwards for 10 ms in the early part of a block would cut that to a third at no cost in waits.
But orders rank by their place in the log, so it would also shuffle makers' priority between gateways by those 10 ms.

## What it costs

When a gateway dies, its clients land on gateways that lack their parts, and so read what they missed from the archive. With one of four killed at 300,000 operations and 5,000 calls a second, on one 32-core EPYC,
that second's order p99 was 730 and 761 ms, against 595 and 552 with whole feeds. Nothing was refused. In the quieter pair the other seconds were alike, at 108 to 115 ms: on loopback
the bytes were never the limit. Asking for a new part from a few seconds back would close that gap, and is not built. Separate machines and `climb` have not been run.
