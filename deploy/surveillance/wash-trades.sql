-- Pairs of accounts that trade back and forth with each other in a market, and end about where they began.
-- It reads the view `orders`: see docs/operators/order-records.md.
WITH fills AS (
    SELECT * FROM orders WHERE kind = 'fill' AND role IN ('maker', 'taker')
), volumes AS (
    SELECT account, market, sum(lots) AS all_lots FROM fills GROUP BY ALL
), pairs AS (
    SELECT
        own.market, own.account, other.account AS counterparty, count(*) AS trades, sum(own.lots) AS lots,
        sum(CASE own.side WHEN 'buy' THEN own.lots ELSE -own.lots END) AS net_lots,
        min(own.time) AS first, max(own.time) AS last
    FROM fills AS own JOIN fills AS other USING (market, trade)
    WHERE own.account < other.account
    GROUP BY ALL
)
SELECT pairs.*
FROM pairs
JOIN volumes AS own USING (account, market)
JOIN volumes AS other ON (other.account, other.market) = (counterparty, pairs.market)
WHERE trades >= 4
    -- At most a tenth of what they traded has changed hands for good.
    AND abs(net_lots) * 10 <= lots
    -- Each did half of its business with the other. A maker's many customers do not pass this.
    AND lots * 2 >= greatest(own.all_lots, other.all_lots)
ORDER BY lots DESC, pairs.market, pairs.account;
