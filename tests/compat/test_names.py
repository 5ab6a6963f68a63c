"""An id names one order, a coin one market, and a signature one action."""

import json
from collections.abc import Iterator
from typing import Any

import pytest
import requests
from conftest import Venue, running
from eth_account import Account
from hyperliquid.exchange import Exchange
from hyperliquid.utils.types import Cloid
from sockets import follow, until
from trading import GTC, IOC, connect, rest, status


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    with running(tmp_path_factory.mktemp("venue"), "--no-oracle") as venue:
        yield venue


def test_a_refused_order_takes_the_name_of_no_other(venue: Venue) -> None:
    maker, cloid = venue.exchange(0), Cloid.from_int(1)
    user, info = maker.wallet.address, maker.info

    def refuse_a_copy() -> None:
        maker.set_expires_after(1)
        assert maker.order("SOL", False, 9, 160, GTC, cloid=cloid)["status"] == "err"
        maker.set_expires_after(None)

    with follow(venue, "orderUpdates", user=user) as socket:
        oid = status(maker.order("SOL", True, 1, 149, GTC, cloid=cloid))["resting"]["oid"]
        before = info.historical_orders(user)
        refuse_a_copy()
        with pytest.raises(Exception, match="non-zero"):
            venue.command(
                "order", "sell", "0.01", "SOL", "160", "--id", str(oid), "--key", venue.key(0)
            )
        assert info.historical_orders(user) == before
        assert info.query_order_by_oid(user, oid)["order"] == before[0]
        venue.exchange(1).order("SOL", False, 1, 149, IOC)
        told = until(socket, lambda rows: rows[-1]["status"] == "filled")
        refuse_a_copy()
        later = rest(maker, "SOL", True, 1, [130])
        assert [it["order"]["oid"] for it in json.loads(socket.recv())["data"]] == later
    assert [it["status"] for rows in told for it in rows] == ["open", "filled"]
    assert info.query_order_by_cloid(user, cloid)["order"] == told[-1][-1]


def test_a_close_stays_filled_although_its_retry_is_rejected_at_its_turn(venue: Venue) -> None:
    trader, cloid = venue.exchange(0), Cloid.from_int(1)
    user = trader.wallet.address
    rest(venue.exchange(1), "SOL", False, 1, [151])
    rest(venue.exchange(1), "SOL", True, 1, [149])
    assert "filled" in status(trader.order("SOL", True, 1, 151, IOC))

    def close(name: Cloid) -> Any:
        return status(trader.order("SOL", False, 1, 149, GTC, reduce_only=True, cloid=name))

    with follow(venue, "orderUpdates", user=user) as socket:
        assert "filled" in close(cloid)
        assert "error" in close(cloid)
        assert "error" in close(other := Cloid.from_int(2))
        told = until(socket, lambda rows: rows[-1]["order"]["cloid"] == other.to_raw())
    statuses = [it["status"] for rows in told for it in rows]
    assert statuses[-3:] == ["open", "filled", "reduceOnlyRejected"]
    found = [trader.info.query_order_by_cloid(user, it)["order"]["status"] for it in (cloid, other)]
    assert found == ["filled", "reduceOnlyRejected"]


def test_a_history_that_refusals_have_thinned_says_that_it_is_short(venue: Venue) -> None:
    maker = venue.exchange(4)
    (oid,) = rest(maker, "SOL", True, 1, [140])
    maker.cancel("SOL", oid)
    bid = {"coin": "SOL", "is_buy": True, "sz": 1, "limit_px": 140, "order_type": GTC}
    bid |= {"reduce_only": False, "cloid": Cloid.from_int(1)}
    maker.bulk_orders([bid])
    maker.set_expires_after(1)
    for _ in range(3):
        maker.bulk_orders([bid] * 999)
    history = venue.post("/info", {"type": "historicalOrders", "user": maker.wallet.address})
    assert history.status_code == 206 or oid in [it["order"]["oid"] for it in history.json()]


def test_an_id_in_quotes_is_no_cloid(venue: Venue) -> None:
    maker = venue.exchange(1)
    (oid,) = rest(maker, "SOL", True, 1, [140])
    assert maker.info.query_order_by_oid(maker.wallet.address, str(oid))["status"] == "order"
    assert status(maker.cancel("SOL", str(oid))) == "success"


def test_ccxt_finds_its_orders_in_markets_whose_names_mean_other_things_to_it(venue: Venue) -> None:
    for name in ("EUR/USD", "EUR@USD", "X:Y", "XBT"):
        venue.command(
            "admin", "list", name, "--lot-decimals", "0", "--tick", "0.01", "--mark", "20"
        )
    client = connect(venue, 2)
    symbols = [it for it in client.load_markets() if it.startswith(("EUR", "X"))]
    assert len(symbols) == 4
    for symbol in symbols:
        order = client.create_order(symbol, "limit", "buy", 1, 19)
        assert [it["id"] for it in client.fetch_open_orders(symbol)] == [order["id"]]
    assert venue.post("/info", {"type": "l2Book", "coin": "EUR@USD"}).status_code == 400


def test_ccxt_cancels_its_timer_and_not_its_orders(venue: Venue) -> None:
    client = connect(venue, 3)
    client.create_order("SOL/USDC:USDC", "limit", "buy", 1, 140)
    client.cancel_all_orders_after(600_000)
    client.cancel_all_orders_after(0)
    client.create_order("SOL/USDC:USDC", "limit", "buy", 1, 140)
    assert len(client.fetch_open_orders()) == 2


def test_an_action_may_be_sent_with_its_fields_sorted(venue: Venue) -> None:
    trader = venue.exchange(1)

    def post(path: str, body: Any) -> Any:
        answer = venue.post(path, json.loads(json.dumps(body, sort_keys=True))).json()
        assert venue.post(path, body).json() == answer
        return answer

    trader.post = post
    stop = {"trigger": {"triggerPx": 170, "isMarket": True, "tpsl": "sl"}}
    assert "resting" in status(trader.order("SOL", True, 1, 170, stop, cloid=Cloid.from_int(3)))
    assert "resting" in status(trader.modify_order(Cloid.from_int(3), "SOL", True, 2, 170, stop))
    assert status(trader.cancel_by_cloid("SOL", Cloid.from_int(3))) == "success"
    assert trader.update_leverage(3, "BTC")["status"] == "ok"


def test_a_wallet_that_has_moved_has_its_new_account_on_every_gateway(venue: Venue) -> None:
    wallet = Account.create()
    trader = Exchange(wallet, venue.url)
    venue.command("key", "add", wallet.address, "--key", venue.key(3))
    rest(trader, "SOL", True, 1, [140])
    venue.command("key", "revoke", "2", "--key", venue.key(3))
    venue.command("admin", "open-account", "--owner", wallet.address, "--deposit", "7000")
    asked = {"type": "kestrelAccount", "user": wallet.address}
    homes = {requests.post(url + "/info", json=asked, timeout=30).text for url in venue.urls}
    assert len(homes) == 1
    oids = rest(trader, "SOL", True, 1, [140])
    assert [it["oid"] for it in trader.info.open_orders(wallet.address)] == oids
