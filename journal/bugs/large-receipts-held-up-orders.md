# Large receipts still held up others' orders

**Found by** repeated runs of the scripts of earlier bugs on a busy machine.

**How it showed.** One account queued 1,500 calls, each with a receipt of 128 KiB. Another's orders waited 1 to 2 s, or it got `Bye: FeedLost`. Twelve of thirteen runs of the
script failed, and its control did not.

**Cause.** A slow block ended only at 64 MiB of receipts. The window counts the time to settle them, but not that to encode, hash, send and sort them, and the next
orders' answers wait behind them in the feed. A gateway that fell two such blocks behind had nothing to resume from.

**Fix.** A slow block ends at 16 MiB. The leader alone applies that bound, so no rules change. Runs of the two builds took turns on 32 cores, with tasks waiting for a core 60% of the time:

| Bound | The bystander's longest wait in five runs |
|---|---|
| 64 MiB | 1.6 s once, and disconnected four times |
| 16 MiB | 123 to 307 ms |

**Test.** `a_trial_ends_before_its_receipts_outgrow_what_feeds_keep`, which now expects the lower bound.

**Cost.** Calls whose output and events pass 16 MiB a second, about 1 KiB each at peak load, slip sooner. Such a flood takes four times as long to leave the queue.
