# A `candle` subscription hid that its reads failed

**Found by** an independent reading of the subscriptions. It was not shown on processes.

**How it showed.** While no two replicas had the candles, as after a restore, a subscription was confirmed and then silent, like one to a quiet market. A newcomer got the last candle from before the failure as the present one.

**Cause.** A failed read was only tried again. A socket is told of failing reads of books and prices, but those still worked. Daily figures that stood in for a minute also said that nothing had traded.

**Fix.** After 10 s of failures each subscriber gets one `error`, and so does each newcomer. It is not repeated, since ccxt gives up on its unanswered actions at every error. Old daily figures spare no read.

**Cost.** None.

**Test.** `candles_that_cannot_be_read_are_told_so_once_and_no_old_one_passes_for_the_present`.
