# Two orders of one account shared an `oid`

## Found by

An independent test of the connectors.

## How it showed

At 100 actions a second, about four pairs a day had one id. The filled order's status turned to `open`, and a late cancel of it removed the
other.

## Cause

An id had 43 bits of its action's hash, so that a resend could recognise its answer, and JavaScript could read it.

## Fix

Under rules 4 the venue numbers an address's orders, from the account's next update and the order's place in its request. That needs no new
state. The hash remains as the action's mark, where it only has to tell apart two actions with one nonce.

Ids from the nonce, the key and the place need 63 bits. The venue-wide counter of orders skips refused ones, which need an id too. Numbering
for native keys as well would let a request place an order and move it across the book by its predicted id, without being held. The process
tests' wallet rebuilds its native requests for the replay, and failed until it was given the new form.

## Test

`the_venue_gives_each_order_of_an_address_an_id_of_its_own`; the model has the same rule.

## Cost

Every action now ends with a cancel that finds nothing. Until rules 4 are active, ids come from the hash as before.
