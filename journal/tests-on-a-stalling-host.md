# The Python tests on a host that stalls

## The problem

Three runs of CI each failed in one different test, and each of those tests passed on our machine. So we looked for the next ones in `tests/compat`, `tests/python`, `tests/known`, the console and the upgrades.

We ran them with a development build on one to eight cores of a machine whose load was 250 to 1,000. In most runs, six in ten of their processes were also frozen at random for 10 to 300 ms at a time.

## What failed

| Test | Cause | Change |
|---|---|---|
| `long_fast_clocks_shut_a_wallet_out` did not show its bug | A nonce between two bands of forgotten ones rightly runs, and we infer that its only order hit such a gap. A gap is as long as the time between two of the bot's actions, so stalls widen it, but a quiet host has gaps too | It sends up to 20 orders over at least 6 s, and all must rest |
| `backup_passes_an_old_logs_zeroed_end` could not be tried | Its saved folder ends at block 116. After a start of over 11 s the other replicas were further, so `backup` called it stale | It passes `--accept-stale`. Its control still gets the refusal that it wants |
| `test_an_action_that_finds_no_room_for_its_nonce_is_in_doubt_and_runs_once` | A 503 from a venue that the host had stalled | See below |
| `test_candles_and_daily_figures_outlive_the_archive_and_every_process` | Its churn did not age the archive within 120 s. That time is no promise, and other tests took 80 s in the same run | That wait is 480 s |
| `records_of_another_run_that_no_replica_noted` | **Not traced.** Its gateway said "no majority" for 60 s, at a load of 730. Its logs were gone, and eight more runs did not repeat it | A script that cannot be tried now prints its nodes' logs |
| The benchmark of `test_chaos.py` | It acknowledged orders throughout a pause of three replicas. We infer that our freezer woke one, since it uses the same signals | None. Do not freeze a benchmark that pauses nodes |

## Refusals in a stall

A stalled venue rightly answers 503, and most tests took any such answer for a failure.

| Option | Verdict |
|---|---|
| Run a failed test again | It would hide real races |
| Resend in every test | It would loosen the fault tests, some of which allow no refusal through a failover |
| Resend until the test causes its first fault | Chosen, in `tests/compat/stalls.py`. Each resend is a warning in pytest's summary |

It covers `requests`, and so the SDK and ccxt, as well as the command line and actions posted on a socket. It does not cover ccxt's asynchronous client.
It has a price: these tests no longer fail if a sound venue refuses for a moment without cause. Two later tests met such a refusal, and passed.

## Reads at another gateway

A read is only sure to show what its own gateway has acknowledged. Commands and the Python package went to their account's home gateway, while the tests read at the first, or as another account.
We saw no failure from that, but a dozen calls already named the first gateway one by one. Now all do, unless they test a gateway's failure.

## Wrong guesses

We expected stale marks, short leases and fixed sleeps to fail most. None did. The scripts of known bugs had half of the failures, although they are a twentieth of the tests.
