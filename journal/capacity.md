# Saying how near capacity the venue is

## The problem

An operator learnt that the venue was full when it refused orders. The stages' times left settling out, and a leader that froze for
250 ms left no trace.

## One figure, and the job that binds

Only the last of these was built (24407c9).

| Measure | Verdict |
|---|---|
| Operations a second over a benchmarked ceiling | The ceiling depends on the mix and the machine, so the figure would be wrong when it matters |
| The processes' CPU | A replica gives out when one thread is full, with most of its cores idle |
| Timers in each stage | They cost on the hot path, and a new stage has none until somebody adds it |
| The scheduler's accounts of each thread, by job | Costs a read of `/proc` a second. It counts the wait for a core too, so a crowded machine shows |

Shares are over ten seconds, which hold ten boundaries and a checkpoint. Two cases needed more. Calls have only their window, which
fills long before the matching thread does, so settling is a job of its own, measured against that window. A replica that is catching up
is always busy, and is left out.

The figure was not calibrated against a climb to the ceiling. It says which job is fullest, not how many more orders fit.

## A slow block

A block that leaves 50 ms late gets one log line with its parts, from the close to the last piece, at most once a second. Histograms
for each stage would have been simpler, but cannot say which stage held up one particular block.
