# A held order that was made smaller lost its turn

**Found by** an independent test of the core, on processes.

**How it showed.** 10 were offered. In one block a trader bid for 10 with an exit behind it, another bid for 6, and the first cut her bid to 8. She got 4, and her exit was rejected with `WouldIncrease`.

**Cause.** A replace of a held order was held anew, so that its fills come in the replace's answer.

**Fix.** Under rules 6 the smaller order matches in its original's turn. What that turn has to tell waits for the replace's answer, and its fills are booked as any that are told late. The replace no longer checks the position, so an exit can shrink with its entry.

Shrinking the order where it is lost. The first answer would have the fills and the order's end, and the replace's answer would then tell of 8 open lots that are gone.

**Test.** `a_held_order_that_is_made_smaller_keeps_its_turn`. The reference model's histories now shrink held orders too.

**Cost.** Such a replace parks its account. The fill of an exit that was sent between the two can be told before its entry's.
The simulator showed that this happens within one answer too, where the checker had required trades to rise. It now exempts the fills of an order that was only made smaller.

Rules 7 [shrink the order where it is](../fences.md#a-shrink-keeps-its-id) after all.
