"""The audit trail has what clients were told, and the shipped queries find planted cases."""

import re
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import duckdb
import pytest
from conftest import ROOT, Venue, eventually, running
from test_records import lines, run

SPOOFER, WASHERS, MAKER, CUSTOMERS = 1, (2, 3), 4, (5, 6)


def order(venue: Venue, account: int, client_id: int, terms: str) -> None:
    run(venue, f"order {terms} --id {client_id}", f"account-{account}")


def plant(venue: Venue) -> None:
    # The maker quotes both sides alike, trades both ways with two customers, and pulls its quotes.
    order(venue, MAKER, 1, "buy 0.5 BTC 64900")
    order(venue, MAKER, 2, "sell 0.5 BTC 65100")
    order(venue, MAKER, 3, "buy 0.5 BTC 64800")
    order(venue, MAKER, 4, "sell 0.5 BTC 65300")
    for turn in range(3):
        for customer in CUSTOMERS:
            order(venue, customer, 2 * turn + 1, "buy 0.01 BTC 65100")
            order(venue, customer, 2 * turn + 2, "sell 0.01 BTC 64900")
    order(venue, 7, 1, "buy 0.2 BTC 65100")
    run(venue, "replace 2 0.5 65200", f"account-{MAKER}")
    venue.kill_leader()
    for turn in range(4):
        order(venue, WASHERS[turn % 2], turn + 1, "sell 0.1 BTC 65000")
        order(venue, WASHERS[1 - turn % 2], turn + 1, "buy 0.1 BTC 65000")
    order(venue, SPOOFER, 1, "sell 0.01 BTC 65050")
    order(venue, SPOOFER, 2, "buy 1 BTC 64950")
    order(venue, CUSTOMERS[0], 9, "buy 0.01 BTC 65050")
    run(venue, "cancel 2", f"account-{SPOOFER}")
    run(venue, "cancel-all", f"account-{MAKER}")


def test_the_trail_is_whole_through_a_failover_and_shows_planted_cases(tmp_path: Path) -> None:
    folder = tmp_path / "orders"
    with running(tmp_path, "--no-oracle", "--order-records", str(folder)) as venue:
        plant(venue)
        fills = {it: len(lines(venue, f"records show {it} --kind fill")) for it in range(1, 8)}
        manual = (ROOT / "docs/operators/order-records.md").read_text()
        (view,) = re.findall(r"```sql\n(.*?)```", manual, re.S)
        orders = duckdb.connect(config={"autoinstall_known_extensions": False})
        eventually(lambda: list(folder.rglob("[0-9]*.parquet")), 120)
        orders.execute(view.replace("'orders/", f"'{folder}/"))

        def ask(query: str) -> list[Any]:
            return orders.execute(query).fetchall()

        eventually(lambda: ask("SELECT 1 FROM orders WHERE reason = 'cancel_all'"), 120, 0.5)

    assert ask("SELECT 1 FROM orders GROUP BY account, update_seq, item HAVING count(*) > 1") == []
    counted = "SELECT account, count(*) FROM orders WHERE kind = 'fill' GROUP BY ALL"
    assert dict(ask(counted)) == fills
    story = "SELECT kind, client_id, side, price, lots FROM orders WHERE account = {} {}"
    assert ask(story.format(SPOOFER, "ORDER BY update_seq, item")) == [
        ("placed", 1, "sell", 650_500, 1_000),
        ("placed", 2, "buy", 649_500, 100_000),
        ("fill", 1, "sell", 650_500, 1_000),
        ("cancelled", 2, None, None, 100_000),
    ]
    assert ask(story.format(MAKER, "AND kind = 'replaced'")) == [
        ("replaced", 2, None, 652_000, 50_000)
    ]

    def found(name: str, columns: str) -> list[Any]:
        query = (ROOT / f"deploy/surveillance/{name}.sql").read_text().rstrip().removesuffix(";")
        return ask(f"SELECT {columns} FROM ({query})")

    assert found("wash-trades", "account, counterparty, trades, net_lots") == [(*WASHERS, 4, 0)]
    assert found("spoofing", "account, side, lots, pulled_lots") == [
        (SPOOFER, "sell", 1_000, 100_000)
    ]


#: A row's second, kind, lots and reason. All are of one bid.
Step = tuple[int, str, int | None, str | None]
SHOWN: Step = (0, "placed", 1_000, None)
CANCELLED: Step = (80, "cancelled", 1_000, None)
OWN_DOING = (
    "cancel_all dead_man disconnected superseded self_trade protection bracket reduce_only firm"
)


def pulled_around_a_sale(bid: list[Step], trigger: str | None = None) -> list[int]:
    """What the query makes of a bid, if its account sells 50 lots in the 40th second."""
    orders = duckdb.connect(config={"threads": 1})
    orders.execute("""CREATE TABLE orders (update_seq INT, time TIMESTAMP, kind TEXT, lots INT,
        reason TEXT, client_id INT, side TEXT, trigger TEXT, role TEXT, lots_left INT, trade INT,
        account INT DEFAULT 1, market INT DEFAULT 0, item INT DEFAULT 0)""")
    rows = [(*step, 1, "buy") for step in bid] + [(40, "fill", 50, None, 2, "sell")]
    for second, kind, lots, reason, client_id, side in rows:
        time = datetime(2027, 1, 1) + timedelta(seconds=second)
        waits_for = trigger if kind == "placed" else None
        orders.execute(
            "INSERT INTO orders VALUES (?, ?, ?, ?, ?, ?, ?, ?, 'maker', NULL, 1, 1, 0, 0)",
            [second, time, kind, lots, reason, client_id, side, waits_for],
        )
    orders.execute((ROOT / "deploy/surveillance/spoofing.sql").read_text())
    return [pulled for *_, pulled in orders.fetchall()]


@pytest.mark.parametrize("reason", OWN_DOING.split())
def test_an_order_is_pulled_by_whatever_its_account_controls(reason: str) -> None:
    assert pulled_around_a_sale([SHOWN, (50, "removed", 1_000, reason)]) == [1_000]


@pytest.mark.parametrize("reason", ["liquidation", "operator", "unfilled", "would_increase"])
def test_what_the_venue_removes_is_not_pulled(reason: str) -> None:
    assert pulled_around_a_sale([SHOWN, (50, "removed", 1_000, reason)]) == []


@pytest.mark.parametrize(("second", "pulled"), [(30, [1_000]), (45, []), (10, []), (None, [])])
def test_a_stop_shows_from_when_it_triggers(second: int | None, pulled: list[int]) -> None:
    triggered: list[Step] = [(second, "triggered", None, None)] if second else []
    assert pulled_around_a_sale([SHOWN, *triggered, CANCELLED], "take_profit") == pulled


@pytest.mark.parametrize(("filled", "pulled"), [(2, [998]), (900, [])])
def test_a_fill_excuses_only_its_own_lots(filled: int, pulled: list[int]) -> None:
    rest: Step = (50, "cancelled", 1_000 - filled, None)
    assert pulled_around_a_sale([SHOWN, (10, "fill", filled, None), rest]) == pulled


@pytest.mark.parametrize(
    ("bid", "pulled"),
    [
        ([SHOWN, (50, "replaced", 1, None)], [999]),
        ([SHOWN, (45, "replaced", 600, None), (50, "replaced", 200, None)], [800]),
        ([SHOWN, (30, "replaced", 1, None), (50, "cancelled", 1, None)], []),
        ([SHOWN, (45, "replaced", 1_001, None), (50, "cancelled", 1_001, None)], [1_000]),
        (
            [(-900, "placed", 1, None), (35, "replaced", 501, None), (50, "replaced", 1, None)],
            [500],
        ),
        ([(-900, "placed", 1_000, None), (50, "replaced", 1, None)], []),
        (
            [
                SHOWN,
                (30, "replaced", 1, None),
                (45, "replaced", 900, None),
                (50, "replaced", 1, None),
            ],
            [],
        ),
    ],
)
def test_lots_are_pulled_by_making_an_order_smaller(bid: list[Step], pulled: list[int]) -> None:
    assert pulled_around_a_sale(bid) == pulled
