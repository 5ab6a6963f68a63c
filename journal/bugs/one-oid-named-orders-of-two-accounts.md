# One `oid` named orders of two accounts

**Found by** running a master and its sub-account with Hyperliquid's SDK and ccxt.

**How it showed.** ccxt lost orders. A bot cancelled its sub-account's quotes in ETH without `vaultAddress`, and that removed the master's stop in BTC.

**Cause.** The venue [made an id](two-orders-shared-an-oid.md) from the account's next update, so all accounts counted through the same numbers. A mass quote's ids came from its nonce and its key's number, which accounts share too. On Hyperliquid an `oid` names one order on the whole venue.

**Fix.** Under rules 7 the id comes from the order's number on the venue, which every operation uses up even if it is rejected, and which jumps at a restore. Shards know that number from the request's place in the log.

```text
oid = 2^52 + 1,024 × ((first run + number ÷ 1,000) mod (2^42 − 11)) + number mod 1,000
```

The last 24 ids of each run stay free, since gateways use them where they need an id that no order has. A ladder's ids skip them too.

Older ids lie in one arc of this ring for each timeline, which begins at the run of that timeline's floor. The activation stores a first run that is a quarter of the way into the widest gap between those beginnings. Orders that rest through it keep their ids.

| Other way | Why not |
|---|---|
| A fixed start, such as the middle of the range | After a restore the older ids can be anywhere |
| Only the 20 places of each run that older ids never had | Those last 200 days at 5 million orders a second, and a restore's jump would wrap around |
| The account's number in the high bits | That leaves 2^27 ids for an account |

**Tests.** `no_two_orders_on_the_venue_get_one_id`, `no_older_id_is_the_name_of_any_order_for_years`.

**Cost.** A venue that was never restored has 3.3 × 10^15 ids before it reaches an older one. Restores before the activation shorten that, to about a quarter after ten. A replay of what clients saw must now let the model skip the ids of requests that did not run.
