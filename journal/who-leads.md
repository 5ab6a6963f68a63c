# One measure of a slow leader

## The problem

A leader that ran for 20 ms in every 50 kept the lead, although two such followers cost nothing. In `peak-limp`, order p99 was 158 and 219 ms, and call p99 11 and 28 s.
Three separate tests could move the lead, and each missed for a reason of its own. We found those by reading, and the trace below bears them out.

| Test | Why it did not fire |
|---|---|
| Execution over 900 ms behind | The window shrinks so that the leader keeps up with its own log. Its lag was never over 100 ms |
| Round trips and pauses, five seconds in a row | The mean pause was 10 ms, which was also the least gain that counted |
| Settling a quarter slower, five boundaries in a row | A missed or short window broke the row |

## The measure

Each voter reports its mean fast block and its last slow block five times a second. The leader adds those to the round trips, the pauses and the lag.
The pauses count twice, since an order needs the leader to be logged and again to be committed. This is one run of `peak-limp`, in milliseconds:

| After | The leader's pauses | Its work | The followers' work |
|---|---|---|---|
| 0.4 s | 6 | 15 | 2, 3, 3, 7 |
| 1.0 s | 18 | 70 | 23, 23, 28, 57 |
| 2.0 s | 21 | 91 | 38, 42, 42, 99 |
| 3.0 s | 19 | 131 | 54, 54, 57, 135 |

We feared that leading would itself slow the executor, so that the lead would go round. It hardly does. In undisturbed runs of `peak`, `overload` and `hot-programs`, the leader's work was mostly within a fifth
of the second-best follower's, either way. As the load set in, one sample was 98 ms against 54. So a quarter of the leader's work is excused, and so is the luck of the best follower beside the second best.

## When to go

Only the last of these was built. The others were rejected on paper.

| Option | Against |
|---|---|
| A fixed number of verdicts in a row | Too slow for a stuck executor, or too quick for a gain of 10 ms |
| A table of gains and times | Three tests again. One short boundary dips below its row's gain, and starts it anew |
| A plain sum of the gains | One hiccup shows in every verdict of the next second, and would be enough |
| One time for all of a second's work | A slow block counts for a tenth in it, so a leader that only settles slowly would stay |
| **A sum in which each verdict counts for at most 30 ms, but lag in full** | It needs three slow boundaries in a row, so it takes 2.6 s |

The leader begins calls that then do not fit its window, and followers never run those. So after such a trial, slow blocks are not compared.

## Measured

Three runs of `peak-limp` on 32 cores, built with the `trial` profile and `spins_per_us = 111`, before the window counted the matching thread's own time.
They took turns with undisturbed runs of the same build. The old build's figures above are from another day, so they are no comparison in turns.

| Run | Host took | Moves | Order p99, seconds 1 to 4 | Seconds 5 to 14 | Seconds 15 to 30 | Call p99 | Calls within 2.5 s from second |
|---|---|---|---|---|---|---|---|
| `peak-limp` | 2.5 s | 1 | 155 to 203 | 119 to 178 | 113 to 150 | 4.7 s | 12 |
| | 1.9 s | 1 | 146 to 161 | 114 to 167 | 112 to 121 | 4.7 s | 14 |
| | 0.8 s | 1 | 150 to 219 | 115 to 143 | 112 to 126 | 4.7 s | 12 |
| `peak` | 0.9 s | 0 | 112 to 137 | 113 to 143 | 116 to 174 | 2.1 s | 1 |

The lead moved after about 3 s each time, to a sound follower. `overload` and `hot-programs` ran once each, and the lead stayed.
The goal of 5 ms from the fifth second on is missed: three boundaries' calls pile up before the move, and orders wait longer for the ten seconds in which those drain.
Going sooner would shorten that, but two slow boundaries in a row must not move the lead on a crowded host.

## Feeds and gateways

Gateways already rank replicas by how late their blocks come, and take two feeds. Under light load a limping follower is late by about 9 ms, just under the 10 that make it far, and one stayed a source for 7 s.
That costs nothing while the other source is sound. We left the limit, since a lower one risks spreading the feeds unevenly over equal replicas.

Clients do not yet leave a gateway that only limps. A gateway can measure its own pauses, but if it sent its clients away for them, a crowded host or an overload would set every client moving.
It has to be compared with the other gateways first, which only the leader hears.
