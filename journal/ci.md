# Making CI shorter

## The problem

`.ci/run` took 1,828 s on 32 cores, and the goal is 900 s. It built Kestrel seven times for the upgrades, ran over 50 test binaries in turn, and ran four clusters at a time.

**The goal is not met.** The best run took 925 s, and a later one would have taken about 1,100 s. None of these runs passed, since changes to the product were being merged at the time.

## What was tried

Each figure is one cold run of `.ci/run` on an otherwise idle virtual machine with 32 AMD EPYC cores, in seconds.

| Run | What changed | Builds | Tests | At the end | In all |
|---|---|---|---|---|---|
| `6f75a96f` | Only the last release is built. One nextest queue with 14 clusters, 8 pytest workers, and a venue for each test | 413 | 650 | 157 | 1,220 |
| `f126d9c8` | Shared fingerprints. 16 clusters. Lints, the rebuilt programs and tests that only compute run beside them at the lowest priority | 389 | 469 | 67 | 925 |
| `807a34f3` | 11 pytest workers, longest first. No link-time optimisation in two side builds. More tests | 424 | Over 595 | | Stopped at 1,020 |

The third machine was slower: the release build took 3,230 s of processor time, against 2,870 s. Its Rust tests took 8,760 s, against 7,100 s, and we do not know how much of that is the new tests.
A test of rotating certificates, which allows no refusal, saw 228 in that run only. It may have starved or found a bug. The workers are back at 8, and clusters are now limited to 12: every core is busy either way, so more of them only starve each other.

With 12 clusters, `9827095c` took 1,053 s on 32 Intel Xeon cores: 443 for the builds, 539 for the tests and 71 at the end. One of its 3,672 tests failed, on an outdated bound for a ladder's ids.

The third run also left 737 operations unanswered in `bots_on_sockets_are_told_the_truth_through_every_fault`. That has no known cause. Its scenario was run 62 more times on a loaded machine, 38 of them confined to one or two cores, and none repeated it. The test now prints the report's reasons.

## The wrong guess

We expected clusters to spend their time waiting for blocks, so that running more at once would be enough. But every core was busy throughout, in the tests as in the builds. CI takes its processor time divided by 32, plus the timed tests.

A profile of three process tests put 58% of their time in the fingerprints of the rules. Each new data folder, backup and restore executes seven workloads, which takes 2.1 s in a development build.

| Option | Verdict |
|---|---|
| Test the release build | It has no debug assertions |
| Optimise the engine's crates further | Not measured. It would lengthen every build |
| Take only the fingerprints that a folder needs | An empty replica may later fetch a state of any rules, so this changes a safety check |
| Share them between the processes of one binary | Chosen. A folder already trusts the hash of the binary to skip them. The three tests went from 124 s of processor time to 76 s, on a busy machine |

The rebuilt example programs differed from those in the repository in every run, so their tests added 90 s at the end. They now run beside the others, in a copy of the sources.

## Where the time still goes

These are seconds of processor time in the second run. Saving 32 of them saves a second of CI.

| Job | Time | What could be tried |
|---|---|---|
| The Rust tests | 7,100 | Tests poll statuses over a new TLS connection each time, and the threads for sockets had 40% of a profile |
| The tests' build | 4,090 | Fewer test binaries |
| Third-party clients | 3,250 | |
| The release build | 2,870 | |
| The last release and the unversioned build | 2,840 | Reusing the tests' dependencies, whose features differ |
| The rebuilt programs and their tests | 1,730 | Reproducible bytes would make those tests needless |
| The browser and the program guide | 1,000 | The guide compiles a new project's dependencies |

## Expected failures

A script in `tests/known` counted any wrong result as its bug, even a venue that found no leader. Each now names the words that show its bug.

## A run that passed once failed the next time

`8ce53072` passed cold in 965 s. Another run of it on the same machine took 1,092 s, and two jobs failed.

- **Nine scripts of known bugs found no venue within 30 s.** They had moved from the quiet end of CI into its busiest part. Each of their replicas took its fingerprints, which we had thought cheap in a release build. It is 2.3 s of processor time, and took 4.5 s at a load of only 76. The passing run may have hidden this, because each script starts a session of its own, and Linux's autogroups give every session an equal share. The scripts now run at the quiet end again, beside the rolling upgrades, and share their fingerprints. The Python and browser tests share them too.
- **The rolling upgrade with 0.6.0's clients failed, and its output was cut off.** So its cause is inferred. In the passing run, its 21 restarts and the activation ended 42.9 s into a load of 45 s, and a run fails if a fault outlasts the load. With a shorter load on a busy machine it failed in just that way. Its new replicas now share their fingerprints too.

We first also raised the scripts' wait to 120 s and the load to 80 s. A second reader objected that this relaxes fault tests, and both are as they were. The upgrade still has little slack, since a stopping gateway of this release waits a second longer than one of 0.6.0.

A profile of a development cluster that starts and idles for ten seconds is flat: the largest item, P-384 for its TLS handshakes, has under a tenth. We left it.

## Two more failures, one untraced

Two cold runs took 1,003 and 1,104 s, and each failed in one of 3,840 tests.

- On `dee0d389`, the chaos test expected an order to rest that its turn had removed for a stale mark. The venue was right, and the test's rule is now stricter.
- On `11e3fd45`, `every_key_call_and_fault_runs_without_a_violation_or_a_file_left` found no refusal, although its scenario has no majority for two seconds. Its checker passed. We did not find the cause at first.
  Of 24 more runs on starved cores, 16 gave a report, and each of those had refusals. One guess is that a leader in a hand-over goes on telling gateways that it leads, which is new. [That did break the fifth promise](bugs/hand-over-hid-a-lost-majority.md).

## A host that took most of the processor away

On `1c603c30`, every test of the busy phase passed, and both jobs at the quiet end failed. The host took 918 s of processor time from the 45 s of the rolling upgrade, which is 64% of the machine.

**The rolling upgrade was wrong by construction.** Its 21 restarts had to fit into a load of 45 s. They take 42 s on an idle machine, of which 23 are gateways moving their clients at their own pace. On that host they were half done when the load ended.
So the test judged the host's speed, which no promise is about.

| Option | Verdict |
|---|---|
| A longer fixed load | Tried before and undone. It only moves the limit, and every run pays for it |
| Stop gateways sooner | It trades clients' waits for a test's budget |
| Restart the nodes from the script, under several loads in a row | A restart could fall between two loads |
| End the load 5 s after the last step, with `after_faults_s` | Chosen. Every step is under load, and nothing may be refused, as before |

The new test runs for about 47 s on a quiet host, and always has 5 s of load under the new rules, where the old one had 2. **It no longer fails if the steps take between 45 and 120 s.** The benchmark's `upgrade` scenario still reports how long they take.
The load generator of 0.6.0 cannot stop early, so `scripts/upgrade/after-faults.patch` adds the same key to it. The patch touches no node and no client.

**Two scripts of known bugs gave up at answers that ask a client to try again:** a goodbye for lack of a majority during a logon, and a 503. Their small clients now do what the manual says, for up to a minute. No script is run twice, and each must still show its own bug.
We froze six in ten of their processes at random, for up to 2.5 s every few seconds. That failed two of the old scripts, and one of the new on "there is no leader", which is now waited out too.

The two jobs now run one after the other, which costs a minute.

A second reader checked both changes. The scripts are as strict as before. The upgrade would have passed restarts that are 2.7 times slower, so this build's run must now end within 65 s, plus an eighth of the processor time that the host took.
The same reader found that nothing bounded when real processes refuse, once the benchmark's test no longer demanded a refusal. A timed test now allows 2 s, and runs alone.

## A caller that a kill held up

Cold runs of `33ecfef3` and `da0d67d1` took 1,338 and 1,183 s, and each failed in the same one of nearly 4,000 tests. `a_calls_wait_shows_between_boundaries_and_grows_in_an_outage` waited for the trouble `calls_stuck`.
But every call had settled before its outage began, so the venue was right to show none.

**Our first guess was wrong.** The test's caller stopped at its first refusal, so we made it go on, and queued a call just before the kills. The second run failed all the same.

The test kills two followers in turn, and a kill blocks until the process is gone. The venue serves between the two, and the caller ran in the same task, so it stood still while the queue emptied.
With 2.5 s added to each kill, that test fails and the new one passes. Its caller has a task of its own, and what it demands is unchanged. We did not time the kills in CI. Threads of the idle class may be slow to exit on a full machine.
