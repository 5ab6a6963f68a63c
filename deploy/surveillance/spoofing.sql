-- Fills during which the account showed far more on the other side, in lots that it soon pulled untraded.
-- It reads the view `orders`: see docs/operators/order-records.md.
WITH events AS (
    -- A client id can be used again, so each placing begins a new life.
    SELECT *, count(*) FILTER (kind = 'placed') OVER in_order AS life
    FROM orders
    WHERE client_id IS NOT NULL AND kind <> 'rejected'
    WINDOW in_order AS (PARTITION BY account, client_id ORDER BY update_seq, item)
), lives AS (
    SELECT
        account, client_id, life, any_value(market) AS market, any_value(side) AS side,
        max(lots) FILTER (kind IN ('placed', 'replaced')) AS lots,
        coalesce(sum(lots) FILTER (kind = 'fill'), 0) AS filled,
        -- A waiting stop does not show in the book.
        min(time) FILTER (kind = 'triggered' OR kind = 'placed' AND trigger IS NULL) AS began,
        coalesce(max(time) FILTER (kind IN ('cancelled', 'removed') OR lots_left = 0), 'infinity') AS ended,
        -- The account can bring about each of these removals when it likes.
        bool_or(kind = 'cancelled' OR reason IN (
            'cancel_all', 'dead_man', 'disconnected', 'superseded',
            'self_trade', 'protection', 'bracket', 'reduce_only'
        )) AS was_pulled
    FROM events
    WHERE life > 0
    GROUP BY account, client_id, life
    HAVING began IS NOT NULL
), steps AS (
    -- Within a block, orders appear before its fills and go after them.
    SELECT account, market, side, step.time, step.rank, sign * lots AS lots,
        if(was_pulled AND ended <= began + INTERVAL 1 MINUTE, sign * greatest(lots - filled, 0), 0) AS pulled,
        NULL AS trade
    FROM lives, LATERAL (VALUES (began, 1, 1), (ended, 3, -1)) AS step(time, rank, sign)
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
