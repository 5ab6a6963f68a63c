"""The official Python SDK, unmodified apart from its base URL."""

import time
from collections.abc import Iterator
from typing import Any

import pytest
from conftest import Venue, eventually
from hyperliquid.info import Info
from hyperliquid.utils.types import Cloid
from trading import ALO, GTC, IOC, status


@pytest.fixture
def info(venue: Venue) -> Iterator[Any]:
    info = Info(venue.url)
    yield info
    info.disconnect_websocket()


def test_place_modify_fill_and_cancel(venue: Venue, info: Any) -> None:
    maker, taker = venue.exchange(0), venue.exchange(1)
    user = maker.wallet.address
    heard: dict[str, list[Any]] = {}
    for kind in ("trades", "userEvents", "userFills", "orderUpdates", "l2Book"):
        subject = {"coin": "ETH"} if kind in ("l2Book", "trades") else {"user": user}
        info.subscribe({"type": kind, **subject}, heard.setdefault(kind, []).append)
    # The gateway has then read them all.
    eventually(lambda: heard["l2Book"])

    cloid = Cloid.from_int(2**127 + 5)
    oid = status(maker.order("ETH", False, 0.5, 2510.5, ALO, cloid=cloid))["resting"]["oid"]
    assert status(maker.modify_order(cloid, "ETH", False, 0.4, 2505, ALO))["resting"]["oid"] == oid
    assert info.l2_snapshot("ETH")["levels"] == [[], [{"px": "2505.0", "sz": "0.4", "n": 1}]]
    assert "Post only" in status(taker.order("ETH", True, 0.1, 2505, ALO))["error"]
    filled = status(taker.market_open("ETH", True, 0.1))["filled"]
    assert (filled["totalSz"], filled["avgPx"]) == ("0.1", "2505.0")

    (order,) = info.open_orders(user)
    assert (order["oid"], order["sz"], order["origSz"], order["side"]) == (oid, "0.3", "0.4", "A")
    (position,) = (it["position"] for it in info.user_state(user)["assetPositions"])
    assert (position["szi"], position["entryPx"]) == ("-0.1", "2505.0")
    (fill,) = info.user_fills(user)
    assert (fill["oid"], fill["dir"], fill["fee"]) == (oid, "Open Short", "0.02505")

    assert status(maker.cancel_by_cloid("ETH", cloid)) == "success"
    assert "never placed" in status(maker.cancel("ETH", oid))["error"]
    assert info.query_order_by_cloid(user, cloid)["order"]["status"] == "canceled"
    assert info.query_order_by_oid(user, 1) == {"status": "unknownOid"}

    eventually(lambda: heard["orderUpdates"][-1]["data"][-1]["status"] == "canceled")
    assert eventually(lambda: heard["userEvents"])[0]["data"]["fills"] == [fill]
    assert eventually(lambda: [it for m in heard["userFills"] for it in m["data"]["fills"]]) == [
        fill
    ]
    assert eventually(lambda: heard["trades"])[0]["data"][0]["tid"] == fill["tid"]
    eventually(lambda: any(message["data"]["levels"][1] for message in heard["l2Book"]))
    assert status(taker.order("ETH", True, 0.1, 2505, IOC))["error"].startswith("Order could not")


def test_leverage_triggers_and_the_dead_man_switch(venue: Venue, info: Any) -> None:
    trader = venue.exchange(2)
    user = trader.wallet.address
    assert trader.update_leverage(2, "SOL")["status"] == "ok"
    assert trader.update_leverage(999, "SOL")["status"] == "err"
    assert "Insufficient margin" in status(trader.order("SOL", True, 20_000, 140, GTC))["error"]

    stop = {"trigger": {"triggerPx": 160, "isMarket": True, "tpsl": "sl"}}
    oid = status(trader.order("SOL", True, 1, 165, stop))["resting"]["oid"]
    (order,) = info.frontend_open_orders(user)
    assert (order["orderType"], order["triggerCondition"]) == ("Stop Market", "Price above 160.0")
    assert trader.schedule_cancel(int(time.time() * 1000) + 4000)["status"] == "ok"
    eventually(lambda: not info.open_orders(user))
    assert info.query_order_by_oid(user, oid)["order"]["status"] == "scheduledCancel"


def test_orders_run_once_each_through_a_leader_kill(venue: Venue, info: Any) -> None:
    trader = venue.exchange(3)
    updates: list[Any] = []
    info.subscribe({"type": "orderUpdates", "user": trader.wallet.address}, updates.append)
    oids = []
    for step in range(12):
        if step == 6:
            venue.kill_leader()
        oids.append(status(trader.order("BTC", True, 0.001, 60000 + step, GTC))["resting"]["oid"])
    assert [it["oid"] for it in info.open_orders(trader.wallet.address)] == oids[::-1]
    eventually(lambda: [it["order"]["oid"] for m in updates for it in m["data"]] == oids)
