# A held order trades after later requests, and is told before earlier fills

Open.

**Found by** a check of clients' histories in an upgrade, and by reading the limits of the promises.

**How it shows.** A withdrawal that is sent right behind a closing order gets `MarginShort`. An account whose bid is filled, and whose own order then trades in that block, hears of the second trade first.

**Cause.** A taker [waits for the close](../holding-orders.md), so that every cancel of its block beats it. Its answer keeps the place of its arrival.

**Why it stays.**

| Way | What happened |
|---|---|
| Hold the session's later requests too, and answer each at the close | Built, as rules 4. A held order [escaped its liquidation](held-sale-outlived-its-liquidation.md), and [calls lost their order](held-requests-reordered-calls.md), which a promise forbids |
| Number the answer at the close | A request can have a quote beside its taker. The quote's fill or cancel would then come before its `Placed` |
| Answer on arrival, and tell the fills later | Hyperliquid's clients, and those of 0.5.0, read an order's fills from its answer |

The last two were only reasoned. No numbering can do: if one request has a quote and a taker, and the quote fills first, then the answer must come both before that fill and after it.

Fills still come in the order of their blocks, and `trade` gives the order within one. An operator can turn holding off for a market.

**Tests.** `known_a_request_behind_a_held_order_runs_before_that_trades`, `known_a_held_orders_fill_is_told_before_an_earlier_one_of_its_block`.
