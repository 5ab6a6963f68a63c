# Two clients cannot read a refused post

**Found by** an independent test of the real clients.

**How it showed.** nktkas raised `[object Object]` for a 503 and a 504 alike, so a bot could not tell "no effect" from "may have run". NautilusTrader dropped the message, and left the order in flight.

**Cause.** Hyperliquid's payload is a string. Kestrel's is an object, because ccxt takes a string for success.

**Fix, in part.** The `error` message before a 504 now ends in the post's id, and by its source nktkas then keeps the text. A string would make ccxt book a refused order, and Nautilus take a 504 for a rejection, so the rest stays open.

**Test.** `test_known_refused_post_is_no_string`, and the 504 in `test_makers.py`.
