# An order that is older than the archive loses its terms when it ends

**Found by** an independent test of the seven real Hyperliquid clients. It is open.

**How it shows.** A stop rests until the archives have dropped its placing, and then fires. `orderStatus` has `null` for its side, price, size and time, and freqtrade dies of that, and again at each start. If such an order ends while a client's socket is down, the next snapshot leaves it out, and five of the seven clients keep it open.

**Cause.** Only an order's placing tells its terms. The state has them while the order lives, and nothing does afterwards.

**Options.** None is built yet.

| Option | Judgement |
|---|---|
| Take the side and price from its fills, and make up the rest | A stop's limit and an order's kind would be wrong answers, and a cancelled order has no fill |
| Have the keeper, which sees each removed order, keep old ones' terms | They come up to a second after the end, and a rebuilt replica would need one more thing copied |
| An event with the terms before the end of an order that has rested for over a minute, as `FilledSoFar` tells its fills | The one to build. It needs a version of the rules, and a place in each of the three ways in which a fill is booked |

**Test.** `test_known_an_old_order_that_ends_loses_its_terms`, which is expected to fail.
