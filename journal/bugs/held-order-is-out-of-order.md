# A held order trades after later requests, and was told before earlier fills

**Found by** a check of clients' histories in an upgrade, and by reading the limits of the promises.

**How it showed.** An account whose bid was filled, and whose own order then traded in that block, heard of the second trade first. A withdrawal that is sent right behind a closing order gets `MarginShort`.

**Cause.** A taker [waits for the close](../holding-orders.md), so that every cancel of its block beats it. Its answer kept the place of its arrival, and had its fills.

**Fix.** Under rules 7 [each turn is an update of its own](../turns-as-updates.md), and gateways join it to the answer.

The withdrawal's refusal stays, since it is true. Rules 4 held a session's later requests too. A held order then [escaped its liquidation](held-sale-outlived-its-liquidation.md), and [calls lost their order](held-requests-reordered-calls.md), which a promise forbids.

**Tests.** `a_held_orders_fill_is_told_after_an_earlier_one_of_its_block`, `known_a_request_behind_a_held_order_runs_before_that_trades`.
