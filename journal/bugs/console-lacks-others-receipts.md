# A busy gateway's console listed only its own clients' receipts

**Found by** an independent test of the changes for 0.4.0.

**How it showed.** With three or more gateways under load, each console lacked the calls of accounts that nobody followed there.

**Cause.** The list was made from the feed, of which such a gateway takes only a share.

**Fix.** A query gives a slow block's last 32 receipts from the archive. The console notes which blocks had calls, and reads each once, only while somebody looks. The feed's list is gone.

Taking the whole feed while anybody looks would let a stranger load a gateway just when it is busiest. Asking the other gateways would miss senders that have left.

**Test.** `a_gateway_that_takes_only_a_share_lists_the_receipts_of_anothers_clients`.

**Cost.** While a console is open, two replicas read about one slow block a second for its gateway. Receipts show a moment after the page opens, and not at all if their block has left the archive unread, or the replicas are of 0.3.0.
