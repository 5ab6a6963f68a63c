# Programs that used the venue's closing id held funding at zero

**Found by.** An independent test of the engine and programs.

**How it showed.** 1,001 programs past their loss limits each rested an order with the id that the venue closes with.
None was ever closed, they used up each close's work, and a short got 0 where 25,000 was due.

**Cause.** The venue's order was refused as a duplicate, in silence. The same blocked `Unwind`.

**Fix.** The venue removes such an order before it sends its own. Exempting its order from the check lost: two live
orders would share an id in the account's stream. Refusing the id lost: orders from earlier rules may have it.

**Test.** `an_order_with_the_venues_closing_id_keeps_no_payer_open`.

**Cost.** None.
