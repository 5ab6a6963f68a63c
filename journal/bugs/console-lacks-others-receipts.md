# A busy gateway's console lists only its own clients' receipts

**Found by** an independent test of the changes for 0.4.0.

**How it showed.** With three or more gateways under load, each console lacks the calls of accounts that nobody follows there. The page says that it may.

**Cause.** The list is made from the feed, of which such a gateway takes only a share.

**Still open.** Taking the whole feed while anybody looks would let a stranger load a gateway just when it is busiest. The records and the archive find receipts only by account. Asking the other gateways misses
senders that have left. So it needs a new query, for a list that only samples 32 of up to 15,000 calls a second. These were only reasoned. An account's own receipts are whole everywhere.

**Test.** `tests/known/console_lacks_others_receipts.py`.
