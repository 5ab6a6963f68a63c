"""Compares a store of permanent records with what clients were told, using DuckDB alone.

    kestrel check run.history --told told.json
    python tests/compat/chaos_permanent.py replica-1.records told.json

The rows that are expected follow from `docs/operators/records.md`, and from no code of the
venue. The store
must reach from the venue's first block to the last that a client saw, with no restore between.
"""

import argparse
import json
import sys
from collections.abc import Iterator
from pathlib import Path

import duckdb

BLOCK = {"id": {"number": "BIGINT", "lane": "TEXT"}, "time": "BIGINT"}
REQUEST = {"key": "BIGINT", "session": "UBIGINT", "seq": "UBIGINT"}
HEAD = {"account": "BIGINT", "seq": "BIGINT", "answer": {"id": REQUEST}}
TRADE = dict.fromkeys(["market", "seq", "price", "lots"], "BIGINT") | {"taker_side": "TEXT"}
ITEM = {"update": {"head": HEAD, "events": ["JSON"]}, "trade": TRADE}
LINE = {"block": BLOCK, "item": ITEM, "receipts": ["TEXT"]}

FILL = dict.fromkeys(["market", "trade", "price", "lots", "lots_left", "position"], "BIGINT")
FILL |= {"client_id": "UBIGINT", "side": "TEXT", "kind": "TEXT", "fee": "TEXT", "realised": "TEXT"}
FILL |= {"order_id": "BIGINT", "tag": "UHUGEINT", "taken_over": "BOOLEAN"}
MARK = dict.fromkeys(["market", "mark", "last_trade", "funding_rate"], "BIGINT")
EVENT = {
    "filled": FILL,
    "transfer": {"amount": "TEXT", "reason": "JSON"},
    "receipt": {"call": "BIGINT", "program": "BIGINT", "fee": "TEXT", "outcome": {"Err": "JSON"}},
    "marked": [MARK | {"funding_index": "TEXT", "spec": "JSON"}],
    "custody": {"account": "BIGINT", "amount": "TEXT"},
    "moved": {"repeat": "BOOLEAN"},
    "filled_so_far": {"removed": "TEXT"},
}

TOLD = f"""
CREATE TABLE lines AS SELECT unnest(json_transform(json, '{json.dumps(LINE)}'))
FROM read_ndjson_objects(getvariable('told'));

CREATE TABLE followed AS
SELECT item.update.head.account AS owner, min(item.update.head.seq) AS since,
    max(item.update.head.seq) AS until
FROM lines WHERE item.update IS NOT NULL GROUP BY ALL;

CREATE MACRO name_of(variant) AS coalesce(json_keys(variant)[1], variant ->> '$');

CREATE VIEW events AS
SELECT *, json_transform(raw, '{json.dumps(EVENT)}') AS e, name_of(raw) AS name FROM (
    -- A held order's turn names the request that sent it.
    SELECT coalesce(item.update.head.answer.id, json_transform(
            item.update.events[1] -> '$.turn.answer.id', '{json.dumps(REQUEST)}')) AS cause,
        block, item.update.head AS head, unnest(item.update.events) AS raw,
        generate_subscripts(item.update.events, 1) AS nth, unnest(receipts) AS encoded
    FROM lines);

CREATE VIEW kept AS
SELECT *, CASE name
    WHEN 'filled' THEN 'fill'
    WHEN 'transfer' THEN replace(name_of(e.transfer.reason), '_paid', '')
    WHEN 'marked' THEN if(mark.funding_rate IS NULL, 'mark', 'funding_rate')
    WHEN 'moved' THEN if(e.moved.repeat, NULL, 'reference')
    WHEN 'filled_so_far' THEN if(e.filled_so_far.removed IS NULL, NULL, 'removal')
    WHEN 'administered' THEN 'action'
    WHEN 'lineup' THEN 'action'
    WHEN 'key_added' THEN 'key'
    WHEN 'key_revoked' THEN 'key'
    WHEN 'memo' THEN 'key'
    ELSE if(name IN ('receipt', 'balance', 'custody'), name, NULL) END AS kind
FROM (SELECT *, unnest(coalesce(e.marked, [NULL])) AS mark, e.transfer.reason AS why,
    generate_subscripts(coalesce(e.marked, [NULL]), 1) AS nth_mark FROM events)
WHERE kind IS NOT NULL;

CREATE TABLE told AS SELECT DISTINCT
    block.id.number AS block, block.id.lane AS lane, block.time AS time,
    if(mark IS NULL, head.account, NULL) AS account, head.seq AS update_seq,
    dense_rank() OVER (PARTITION BY head.account, head.seq ORDER BY nth, nth_mark) - 1 AS item,
    kind, cause.key AS key_id, cause.session AS session, cause.seq AS request,
    coalesce(e.filled.market, mark.market, (why ->> '$.funding_paid.market')::BIGINT,
        (why ->> '$.funding')::BIGINT, (why ->> '$.liquidation_fee')::BIGINT) AS market,
    coalesce(e.filled.realised, e.transfer.amount, e.custody.amount)::HUGEINT AS amount,
    coalesce(e.filled.fee, e.receipt.fee)::HUGEINT AS fee,
    coalesce(e.receipt.program, e.custody.account, (why ->> '$.program')::BIGINT,
        (why ->> '$.liquidation_reward')::BIGINT) AS counterparty,
    coalesce(e.filled.trade, mark.last_trade) AS trade, e.filled.kind AS role,
    e.filled.side AS side, coalesce(e.filled.price, mark.mark) AS price, e.filled.lots AS lots,
    e.filled.lots_left AS lots_left,
    coalesce(e.filled.position, (why ->> '$.funding_paid.position')::BIGINT) AS position,
    e.filled.client_id AS client_id, e.filled.order_id AS order_id,
    '0x' || lpad(lower(hex(e.filled.tag)), 32, '0') AS tag,
    coalesce(mark.funding_rate, (why ->> '$.funding_paid.rate')::BIGINT) AS rate_ppm,
    mark.funding_index::HUGEINT AS funding_index, e.receipt.call AS call_id,
    in_any_order(if(kind IN ('balance', 'reference', 'key', 'action', 'custody', 'removal'), raw,
        coalesce(e.receipt.outcome.Err, mark.spec,
            if(e.filled.taken_over, to_json('taken_over'), NULL)))) AS detail,
    unhex(encoded) AS receipt
FROM kept;
"""

STORED = """
CREATE VIEW records AS FROM read_parquet(getvariable('files'), union_by_name = true);

CREATE MACRO whole_units(number) AS replace(number::TEXT, '.', '')::HUGEINT;

-- HTTP clients do not get a receipt's native encoding. Marks are told to account 0.
CREATE TABLE stored AS SELECT records.* EXCLUDE (history) REPLACE (
    epoch_ms(time) AS time, whole_units(amount) AS amount, whole_units(fee) AS fee,
    whole_units(funding_index) AS funding_index, in_any_order(detail) AS detail,
    if(kind = 'fill', NULL, counterparty) AS counterparty,
    if(account IN (SELECT account FROM told WHERE told.receipt IS NOT NULL), receipt, NULL)
        AS receipt)
FROM records JOIN followed ON owner = coalesce(account, 0) AND update_seq BETWEEN since AND until;
"""

COLUMNS = """block, lane, time, account, update_seq, item, kind, key_id, session, request, market,
    amount, fee, counterparty, trade, role, side, price, lots, lots_left, position, client_id,
    order_id, tag, rate_ppm, funding_index, call_id, detail, receipt"""

RULES = {
    "told but not recorded": f"SELECT {COLUMNS} FROM told EXCEPT ALL SELECT {COLUMNS} FROM stored",
    "recorded but not told": f"SELECT {COLUMNS} FROM stored EXCEPT ALL SELECT {COLUMNS} FROM told",
    "recorded twice": """
        SELECT account, update_seq, item FROM records GROUP BY ALL HAVING count(*) > 1""",
    "a trade without two sides that name each other": """
        SELECT market, trade FROM records WHERE kind = 'fill' GROUP BY ALL HAVING (
            count(*) = 2 AND count(counterparty) = 2 AND min(side) < max(side)
            AND min((block, lane, price, lots)) = max((block, lane, price, lots))
            AND arg_min(account, side) = arg_max(counterparty, side)
            AND arg_max(account, side) = arg_min(counterparty, side)) IS NOT TRUE""",
    "a market with a gap in its trades": """
        SELECT market FROM records WHERE kind = 'fill'
        GROUP BY ALL HAVING count(DISTINCT trade) <> max(trade)""",
    "a public trade that is not recorded": """
        SELECT block.id.number, block.id.lane, item.trade.market, item.trade.seq,
            item.trade.price, item.trade.lots FROM lines WHERE item.trade IS NOT NULL
        EXCEPT SELECT block, lane, market, trade, price, lots FROM records WHERE kind = 'fill'""",
}
"""Each gives the rows that break it."""


def compare(store: Path, told: list[Path], scratch: Path) -> duckdb.DuckDBPyConnection:
    """A database in which the rules can be asked. What outgrows memory goes to `scratch`."""
    database = duckdb.connect(config={"temp_directory": str(scratch)})
    database.execute("SET VARIABLE files = ?", [f"{store}/**/*.parquet"])
    database.execute("SET VARIABLE told = ?", [list(map(str, told))])
    # HTTP gives an object's keys in another order than the files have them.
    database.execute("""CREATE MACRO in_any_order(text) AS
        list_sort(regexp_split_to_array(text::TEXT, '[][{},]+'))""")
    return database.execute(TOLD).execute(STORED)


def breaches(database: duckdb.DuckDBPyConnection) -> Iterator[str]:
    for rule, query in RULES.items():
        for row in database.execute(
            f"SELECT count(*) OVER (), * FROM ({query}) LIMIT 3"
        ).fetchall():
            yield f"{rule} (one of {row[0]}): {str(row[1:])[:600]}"


def kinds_told(database: duckdb.DuckDBPyConnection) -> dict[str, int]:
    return dict(
        database.execute("SELECT kind, count(*) FROM told GROUP BY 1 ORDER BY 1").fetchall()
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", type=Path, help="a folder of records")
    parser.add_argument("told", type=Path, nargs="+", help="from `kestrel check` or `beside.py`")
    args = parser.parse_args()
    database = compare(args.store, args.told, args.told[0].with_suffix(".scratch"))
    found, kinds = list(breaches(database)), kinds_told(database)
    print(*found, f"Compared {sum(kinds.values())} records: {kinds}", sep="\n")
    print("They differ." if found else "The records equal what clients were told.")
    return bool(found or not kinds)


if __name__ == "__main__":
    sys.exit(main())
