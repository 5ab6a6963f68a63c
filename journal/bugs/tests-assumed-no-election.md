# Tests assumed that only they cause elections

**Found by** running the tests of `crates/kestrel/tests` on ten cores of an overloaded machine, with their processes frozen at random for 40% of the time and up to 300 ms at once. About one test in forty failed.

**Cause.** A leader that stands still for 300 ms is replaced, and a gateway refuses once it has had no leader for 700 ms. That is right, and each refusal tells the client to try again. But hundreds of steps that only set a scene took one for a failure.

| Option | Verdict |
|---|---|
| A longer hold in the tests' gateways | The tests would no longer run the product's defaults |
| A loop at each step that failed | Each run fails at another step |
| Do in one place what the refusal asks | Chosen. `tests/common` sends a request or runs a command again, for up to a minute, only after words that say so |

The tests which promise that nothing is refused, or that refusals come in time, count each refusal as before. No test is run twice.

## Other races

The first failed twice. The others were found by reading.

| They assumed | Now |
|---|---|
| A statement fits between two fundings, a second apart | It may also agree with the reading just before it or just after it. It must still agree with two equal readings |
| Every replica answers one poll within a second | They wait for the replica that they ask about |
| The first report of a trouble names just the faulty replica, and a clock's error to a tenth of a second | They wait for that report |
| The lead stays put between two looks | One look gives the leader and its followers |
| A caller keeps the queue filled between two kills | Both followers are paused first |
| A client gets five answers in some second | The peak must reach half of the measured mean, which is about five on a quiet host |
| A backup first reads the log within 2 s | It has 6 s |

## What still fails on a starved machine

These showed with about half a core or less for each cluster, and its processes frozen on top of that. No answer was wrong. None is fixed.

- **Bots' resends settle too slowly for the benchmark.** After an outage, each resend that had run needs a search of the archives, and the searches take turns. A post that waits for 10 s gets 504, and its resend seems to queue anew. The histories show hundreds of resends for each answer, for a minute and more. A load thread that gets no answer for 20 s reports the rest as unanswered. In two of three such histories every post was answered later, and in the third the answers were still coming. This is the likely cause of the 737 unanswered operations in [CI](../ci.md).
- **A rejoining replica can take its peers' changes for over a minute, and gain nothing.** It adopted about one boundary a second. While the archive has the next boundary's blocks, `next_move` does not ask whether adopting has lost ground, so it never turns to its log. We read that, and did not test it.
- Commands give up after their own 10 s, and a rotation of certificates met refusals.
