-- Fills during which the account showed far more on the other side, in lots that it soon pulled untraded.
-- It reads the view `orders`: see docs/operators/order-records.md.
WITH events AS (
    -- A client id can be used again, so each placing begins a new life.
    SELECT *, count(*) FILTER (kind = 'placed') OVER in_order AS life
    FROM orders
    WHERE client_id IS NOT NULL AND kind <> 'rejected'
    WINDOW in_order AS (PARTITION BY account, client_id ORDER BY update_seq, item)
), lives AS (
    SELECT account, client_id, life, time, kind, lots, reason,
        row_number() OVER so_far AS step,
        first(market) OVER so_far AS market,
        first(side) OVER so_far AS side,
        coalesce(sum(lots) FILTER (kind = 'fill') OVER so_far, 0) AS filled,
        -- A waiting stop does not show in the book.
        bool_or(kind = 'triggered' OR kind = 'placed' AND trigger IS NULL) OVER so_far AS shows
    FROM events
    WHERE life > 0
    WINDOW so_far AS (PARTITION BY account, client_id, life ORDER BY update_seq, item)
), sizes AS (
    -- An order's size counts its filled lots too, so only the account or the venue can lower it.
    SELECT *, if(shows, last(CASE
        WHEN kind IN ('placed', 'replaced') THEN filled + lots
        WHEN kind IN ('cancelled', 'removed') THEN filled
    END IGNORE NULLS) OVER so_far, 0) AS size
    FROM lives
    WINDOW so_far AS (PARTITION BY account, client_id, life ORDER BY step)
), changes AS (
    SELECT *, lag(size, 1, 0) OVER (PARTITION BY account, client_id, life ORDER BY step) AS size_before
    FROM sizes
), pulls AS (
    -- A fall takes the lots that were added last, of those that no earlier fall has taken.
    SELECT rise.account, rise.market, rise.side, rise.time AS began, fall.time AS ended, fall.reason,
        least(rise.size, fall.size_before, min(fall.size) OVER earlier) - greatest(rise.size_before, fall.size) AS lots
    FROM changes AS rise JOIN changes AS fall USING (account, client_id, life)
    WHERE rise.size > rise.size_before AND fall.size < fall.size_before
        AND fall.step > rise.step AND fall.time <= rise.time + INTERVAL 1 MINUTE
    WINDOW earlier AS (
        PARTITION BY rise.account, rise.client_id, rise.life, rise.step
        ORDER BY fall.step ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING
    )
), steps AS (
    -- Within a block, lots appear before its fills and go after them.
    SELECT account, market, side, step.time, step.rank, 0 AS lots, sign * lots AS pulled, NULL AS trade
    FROM pulls, LATERAL (VALUES (began, 1, 1), (ended, 3, -1)) AS step(time, rank, sign)
    -- The venue's own reasons, and then those for which it rejects a held order at its turn.
    WHERE lots > 0 AND coalesce(reason, '') NOT IN (
        'unfilled', 'margin_short', 'liquidation', 'market_settled', 'work_limit', 'price_band',
        'stale_price', 'loss_limit', 'operator',
        'expired', 'duplicate_client_id', 'market_not_open', 'would_increase', 'would_cross',
        'cannot_fill', 'too_many_matches'
    )
    UNION ALL
    SELECT account, market, side, time, if(size > size_before, 1, 3),
        size - size_before - if(kind = 'fill', lots, 0), 0, NULL
    FROM changes WHERE shows
    UNION ALL
    SELECT account, market, side, time, 2, lots, 0, trade
    FROM orders WHERE kind = 'fill' AND role IN ('maker', 'taker')
), shown AS (
    SELECT *,
        sum(lots) FILTER (rank <> 2 AND side = 'buy') OVER so_far AS bids,
        sum(lots) FILTER (rank <> 2 AND side = 'sell') OVER so_far AS asks,
        sum(pulled) FILTER (side = 'buy') OVER so_far AS pulled_bids,
        sum(pulled) FILTER (side = 'sell') OVER so_far AS pulled_asks
    FROM steps
    WINDOW so_far AS (PARTITION BY account, market ORDER BY time, rank)
)
SELECT account, market, trade, time, side, lots,
    if(side = 'buy', bids, asks) AS own_side_lots,
    if(side = 'buy', pulled_asks, pulled_bids) AS pulled_lots
FROM shown
-- A maker quotes about as much on both sides.
WHERE rank = 2 AND pulled_lots >= 5 * greatest(own_side_lots, lots)
ORDER BY time, account, market, trade;
