# An interrupted stop waited for all of another customer's

**Found by** reading the fix for [fresh stops](../taking-turns.md), and then a test.

**How it showed.** One customer kept 30 fill-or-kill stops that each met 5,000 orders in vain. Another's stop, which had been interrupted once, could then go on only at every 31st close.

**Cause.** Interrupted stops took turns by order, so a customer had as many turns as it had orders.

**Fix.** Under rules 6 they are rationed as fresh triggers are: a customer who has used 1,000 units waits behind the others. The counts are apart from those of fresh triggers. Shared ones would never return to zero while one customer kept either budget busy, and every customer would in time count as having had its part.

**Cost.** A new table, and up to 100,000 more orders passed over in a close.

**Test.** `an_interrupted_stop_goes_on_before_another_customers_many`.
