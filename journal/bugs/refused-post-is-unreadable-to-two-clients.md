# Two clients cannot read a refused post

**Found by** an independent test of the real clients.

**How it showed.** nktkas raised `[object Object]` for a 503 and a 504 alike, so a bot could not tell "no effect" from "may have run". NautilusTrader dropped the message, and left the order in flight.

**Cause.** Hyperliquid's payload is a string. Kestrel's is an object, because ccxt takes a string for success.

**Fix, in part.** The `error` message before a 504 now ends in the post's id, and by its source nktkas then keeps the text.

**Still open.** Four shapes were tried on the real ccxt and nktkas, with a mock server:

| Payload | ccxt | nktkas |
|---|---|---|
| A string, or a list of one | Takes it for success | Reads it |
| Today's object | Reads it | `[object Object]` |
| An action's `"status": "err"` | Reads it | Reads it |

The last suits both, but `err` says that the action had no effect, and a 503 says that only of one attempt. A client that resent after a 504, as the manual tells it to, would then sign its order anew and trade twice.

**Test.** `test_known_refused_post_is_no_string`, and the 504 in `test_makers.py`.
