# No single replica is believed

## The problem

Gateways spliced feeds by counting items, and passed on whatever one replica answered. Hashes were
compared a second later, and only a majority of all voters could outvote. Reading the code showed it;
injected faults then did. With the old rules planted back into the new code, a client was told that a
good order had expired, a wrong third of three was never outvoted, and neither was a wrong leader whose
four followers lagged: they took its changes.

## Blocks

Only the last option was built. The others were weighed by reasoning.

| Option | Why not |
|---|---|
| Compare the two feeds that a gateway already takes | It waits for the slower of two fixed followers. [Their times](gateway-feeds.md) after a boundary were as far apart as 104 and 134 ms. A frozen one would cost a gap again, and `--feeds 1` could not work |
| Replicas agree among themselves, then send | One more hop on every block, and nothing covers the bytes after that |
| Hold whole blocks in the uplink until they agree | Shards would sort a block after its close, and no longer while it fills |
| Every replica sends every digest to every gateway | Chosen |

The wait is then for the second fastest of five, and the first feed's own replica is one of the two. The
price is that shards stage bytes that nobody has vouched for: they had to learn to drop a block, and not
to panic on a malformed one. The change is abb072c, and its parent the thing to measure against.

## Replies

A replica answers only for the block at which it stands, so two honest replies can differ.

- **Equal contents at different blocks** would be quickest, but either block could be the wrong one to name.
- **Always ask for the next block** always matches, and makes every read of an idle venue wait 50 ms on average.
- **Ask two now, and for a later block only if they differ.** Chosen. Both send whole replies, so the
  gateway compares what it really got, and history costs two archive reads.

## Waiting is not overload

In `backlog` the leader executes for 3 s while no follower does, and the admission window holds one
second. So while the leader is two blocks ahead of all others, requests that it must have executed count
as finished. That stops after 5 s, since a leader that is simply faster than everyone is overload.

One run with a million resting orders instead of 115 million, on 32 cores with a load average of 60,
refused none of 6.6 million operations and 330,000 calls. Its longest gap was 3.0 s.

## Spreading

The first idea was for a replica that fetches to ask a second peer for the hash. That fails just when one
survivor has the state, and any fallback for that case is the hole again. Marking fetched state as
unconfirmed needs the mark to survive restarts.

Instead the source holds back: it checkpoints, and offers, only what a second replica has confirmed. A
checkpoint is then its own proof, also after the second replica is gone. It also makes a restart the cure
for five different hashes, since no checkpoint has taken any of them.

Two agreeing replicas outvote a third while the other two are down. If those two share a fault, the true
history loses, which is one reason why diverged data is set aside.

## Wrong guesses

- That a replay would correct any wrong block in the archive. A restarted replica may skip the block
  instead, keep it, and pass it on. The simulator found wrong history surviving in 3 of 800 seeds. Such
  blocks are now checked against a peer's copy, which replaced one 33 times in 2,500 seeds.
- That holding back the newest blocks costs only time. A replica in doubt, with rot in one of them, waited
  for that block before it would vote, and the block waited for a boundary that needed the vote.

## What it costs

`peak` on one 32-core machine, with `58e969f` and `abb072c` taking turns:

| | Order p99, ms | The host kept its cores waiting, s |
|---|---|---|
| One replica is believed | 147, 129, 113 | 53, 32, 2 |
| Two must agree | 120, 117, 117 | 7, 3, 12 |

The host's noise is larger than the effect. The two quietest runs differ by 4 ms, and the processor time did not rise. `backlog` refuses nothing in three
runs, and its gap is now the followers' whole stall. `mass-reconnect` refused 20 to 2,173 operations in three runs, where the first release refused none. We
suspect the second read that each logon and each page of history now takes, but have not traced it.
