# A candle came again after the next one

**Found by** an independent test of the clients.

**How it showed.** At a gateway that was a few seconds behind as a minute ended, a `candle` subscription went back and forth between the two minutes. Some clients take each change of time for a closed bar.

**Cause.** To follow a step back, the gateway reads from its own time if that is before the last candle told. But replies are as of the replicas' newer block, so a lag looked the same.

**Fix.** Earlier candles are told only if the reply's own time is before the last one told.

**Cost.** None.

**Test.** `no_candle_comes_again_after_the_next_unless_the_time_has_stepped_back`.
