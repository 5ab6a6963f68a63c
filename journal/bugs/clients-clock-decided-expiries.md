# A client's own clock decided expiries

**Found by** an independent test of the native clients.

**How it showed.** `program cancel --after 600`, from a machine an hour slow, dropped the call at once. With a clock 480 ms
fast, an order with `--expires-in 100` ran after 400 ms.

**Cause.** The client's copy of the venue's time began as the machine's, and a block corrected it only if it was off by more
than the tolerance. Only queries and `request` brought blocks.

**Fix.** It begins as the time of the block that comes with the welcome, and every answer may correct it.

**Test.** `a_new_clients_time_is_the_venues_before_it_has_asked_anything`.

**Cost.** The time lags by the way from the gateway, so expiries are that much shorter.
