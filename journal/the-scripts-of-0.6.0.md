# The scripts that showed 0.6.0's bugs, run on 0.7.0

A fix's own test shares its author's idea of the bug. So the 421 scripts that showed 0.6.0's bugs and earlier ones were run on
0.7.0, by a model that wrote none of the fixes. Each starts a venue of real processes. They are not in this repository.
About half ran on a debug build, and the rest on a release build. Later commits of 0.7.0 were not tried.

| Scripts | Result |
|---|---|
| 13 that fail on 0.6.0 | All pass, three times of three. The one for congested links also does so with capped connections. |
| 399 others | They passed in their last run. |
| 3 for limits | They fail, as on 0.6.0. A signed action is valid on another venue, and in two a rebooted replica waits for its peers. |
| 5 | Retired. Four roll up from 0.4.0, and one needs rules 2 to take requests. |
| 1 | Not run, since it needs a build of 0.1.0. |

None showed a new bug. Folders and backups of 0.2.0, 0.4.0, 0.5.0 and 0.6.0 opened whole.

## What was changed

Most changes were to set-ups: client protocol 5, a held order's answer in parts, a stop and start from releases before 0.6.0,
`--accept-changes`, `--accept-unknown`, and a maintenance rate of 3%. These check something else now:

| Script's subject | Now | Why |
|---|---|---|
| A reversal and the daily cap | Three tries count the deposit once, whole | Rules 7 reverse all, and leave a debt |
| A resend after its wallet has moved | It comes from a local caller | The operator's token no longer trades |
| A wrong archived block, and a request after a restore | They read the answer and its turn | The fill is in a later update |
| Going back, and an old client's stream | They use 0.6.0 | Nodes and clients of 0.4.0 are refused |
| A heavy call under rules 2 | Requests are refused, and the call stalls nothing after the activation | Old rules take no requests |
| The custody feed, and a deficit, across an activation | 0.2.0 itself takes the earlier requests | The same |
| Enforcing a loan after a gap | What the first `Enforce` sells into the books counts | It sells the pledge at once, so the script's buyer waited in vain |

## What failed for want of processor time

The host's load on 32 cores reached 1,000, and most scripts had six of those cores. In 71 runs the replicas did not all come to vote
in time, mostly at the founding. Those were run again, as were a few whose set-up had timed out. So were these, which compare waits:

| Subject | Under a load of 250 to 470 | 0.6.0, under a like load | Under a load of about 30 |
|---|---|---|---|
| Median gap between blocks beside a long call | 1.2 to 1.7 s | 0.5 and 2.6 s | 0.1 s |
| An order's wait beside large receipts | 1.2 and 2.6 s | 6.0 s | 0.15 s |
| Books a second on a WebSocket | 2.6 and 3.9 | 1.1 | 10 |
| Heavy calls on two cores | None settled for 23 s | Not run | Not run. A second run under load had them at most 3.5 s apart |
| 40,000 logons after an outage | 4,129 in 20 s | Not run | 9.3 s once the load fell, and 9.2 s on 0.6.0 |

Running more scripts at a time was a wrong guess. An idle venue takes 0.6 of a core, and its start 7 s of processor time, in a release build too.
Nine at a time on six shared cores finished almost none.
