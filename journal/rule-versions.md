# Versions of the rules, and upgrades

## The problem

One funding constant was changed and all five replicas were restarted. Each replayed the log from its
own checkpoint under the new constant. Collateral moved with no event, there were five hashes, and
orders were acknowledged. Had their checkpoints been at one boundary, they would have agreed on the
wrong balances, and no comparison between replicas could have shown it.

So there are two jobs. An intended change needs a place in the log. An unintended one needs a witness
from before it.

## Where the switch lies

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Stop all nodes at a checkpoint, so that no tail is ever replayed | Every upgrade is an outage, and a crash leaves a tail anyway |
| Switch by itself once all voters have the new build | The last restart would silently end the chance to go back |
| An entry at any place in the log | A slow block would be planned under one version and settled under another, and a block would have two sets of limits |
| An entry right after a seal, on command | Chosen. The plan that the seal opened is dropped, which costs a few milliseconds of planning once |

The first record of the state already began with a version of 1, and the slow lane's with a version
of gas. Both now hold the rules, so a state under rules 1 kept its bytes. The check on that: the first
release's own machine, given the same workload of 9,492 requests, gives the same fingerprint,
`9309ce24…`. That includes 397 requests with an operation of rules 2, which it cannot decode.

Those 397 are why "undecodable" depends on the rules and not on the build. Bytes that were garbage to
the first release may spell an operation now, and must still be skipped under rules 1.

## Stopping at an unknown request is a way to stop everyone

Once replicas stop instead of skipping, one bad forward would stop all five, at every restart. So the
leader decodes each forward once more, on the link's thread. Rewriting a request that is too new into
one that is rejected would have given it an ordinary answer, but rules 1 have no operation for that.
Gateways refuse it instead. A resend is only put in doubt, since another gateway may have heard of the
activation first.

## The witness from before

| Option | Catches | Misses |
|---|---|---|
| A pinned hash in a test | A change, if the tests are run and the pin is not just updated | A binary built anyway |
| That fingerprint, computed at a start and kept in the folder | The same, on the operator's machine, whatever the log holds | Rules that the workload does not reach, such as the bounds on a block's work |
| Replaying against the runs and blocks that were saved | Exactly what this start would rewrite | A change that the tail does not reach, and so everything just after a checkpoint |

The last two are both in, since each covers the other's hole. Comparing inside the running stages
would have saved a load and a replay. But opening the store removes the later runs, so a second start
would have found no witness, and blocks are published before their boundary is hashed. A pass before
anything is opened has neither problem, and runs only when the binary's digest has changed.

With the constant changed and no new version, all five saved folders of the first release now refuse
the build. How many other constants the workload reaches was not measured.

### The trial was slower than live

It first ran on one thread, which computed every call, decoded, hashed and compared. At peak load that took
[16 s for 1,165 entries](fault-runs.md). Now other threads decode, plan the calls and check the results, as in a replica.

| 674 entries: 9 s of 30,000 operations and 5,000 calls a second | From the start until the build is admitted |
|---|---|
| One thread | 3.5 and 3.7 s |
| Shared out, with seven planners | 1.3 and 0.9 s |

These are of the dev profile, on a 32-core machine with a load average of 80. Peak load was not measured again.
`verify` and `backup` share the code but have three planners, since they may run beside a replica.

Remembering every build that has passed would spare a rollback the trial. It was not done: what that build
passed was an older log, and the entries since were executed by the very build that is being given up.

## A rolling upgrade

One run of `scenarios/upgrade.toml`, cut to 75 s, on a shared 32-core machine with other work on it.
It went from rules 1 to 2 on one binary, so no node made the first start's extra replay.

| | |
|---|---|
| Operations, calls | 22.5 million and 1.1 million, none refused |
| Five replicas, four gateways and the activation | 30 s |
| Longest gap | 102 ms, which is one block |
| Order wait | p99 155 ms, p99.9 299 ms, and at most 1,098 ms. The p99 of a second passed 280 ms only while gateways stopped |

A client that moves waits a block for its logon and another for its resends. Why a few waited a
second was not looked into; being turned away by a full gateway is a guess.

## Wrong guesses

- That an operator should wait for every node after each restart. Clients never move back, so the
  last of four gateways was due 23,700 of 40,000, ran out of files, and turned the waiting command
  away too. The wait can now name one node, and clients [go back](gateway-homes.md).
- That a saved cluster is the same whenever it is opened. Its queued calls came from accounts with
  positions, and began to revert ten minutes after it was saved, when its prices went stale.
- That a first run at peak load would say something. The machine was overloaded before the first
  restart. Thousands of clients that had fallen minutes behind were then still being dropped as stuck,
  again and again, six minutes after the load had ended. That was not followed up.

## When the folder is the wrong one

A replica that had saved a wrong hash during a dispute, and was then upgraded, refused the good build. A folder does not say
which of its results after the checkpoint a second replica had confirmed. The first two options were only reasoned.

| Option | Why not, or why |
|---|---|
| Store the agreed boundary, and try a build only up to it | No released folder has it, so the very next upgrade would go untried or stay broken |
| Take any difference for divergence, and rebuild | A bad build on every replica would set every copy aside |
| Listen to the peers' notes, which carry 128 boundaries' hashes | Built. It needs no new message or file, and works with the released builds as peers |

Peers keep no hash for a block after the last boundary, or after two minutes. Then, once two of them agree on something later, the
replica sets its data aside: history is safe with them, and the alarm stays up. A replica that had never executed
the disputed boundary, and ran the same bad build, [could at first bear that build out](bugs/new-release-was-its-own-witness.md).

## Rules 5 share the code of rules 4

Freezing a copy of rules 4 would have added 5,000 lines that the engine's redesign must then port. So rules 5 are named gates on the same code, and recordings hold rules 4 in place.
A copy of `5452e1cc` noted every entry that its machine applied, in its own tests and in small runs of `panic` and `hot-programs`, with and without held takers.
That build then gave each log's digest. 470 logs take 3 MB and replay in about six seconds. Logs of over 2 MB, and most of one test's 250, were left out.

The last release's checker cannot judge the new rules. It failed the rolling upgrade under load with 11 violations, since it demands rising trade numbers in an account's
stream, and [a held taker's answer](holding-orders.md) can now come before an earlier fill of its block. The upgrade therefore runs twice: with the old clients and checker in log order,
as before, and with the new ones and held takers.
