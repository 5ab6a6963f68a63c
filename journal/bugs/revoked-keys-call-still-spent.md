# A revoked key's queued call still spent, and its held orders traded

**Found by** reading the limits of the promise on keys, and then a test.

**How it showed.** A key queued a call that could take its account's money, and was revoked. The revocation was acknowledged, and the call took the money a second later. Behind a long queue that can be many seconds. An order that was held for the close also traded after the revocation in its block.

**Cause.** A key was checked when its request was logged, and neither a call nor a held order knew whose it was.

**Fix.** Under rules 6 each queued call has a row with its key. A close whose block revoked any key first removes those keys' held orders, which it finds by the answers that wait for them, and later cancels their calls in one pass over the queue.

Cancelling all of the account's calls needs no row, but an agent that expires would then cancel its owner's redemption. A pass for each revocation lost because revocations have no rate limit.

Resting orders and stops stay. They took effect while the key had its rights, and removing them would leave positions unprotected at every change of keys.

**Cost.** One small row for each queued call, in a new table. It was not measured.

**Test.** `a_revoked_keys_queued_call_is_cancelled_and_no_other`, `a_call_from_before_the_activation_ends_with_any_key_that_could_have_sent_it`, `a_revoked_keys_held_orders_do_not_trade_in_any_account_of_its_family`.
