"""Answers that real clients compute from, or refuse to start on."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
import websocket
from conftest import BINARY, Venue, eventually, running
from eth_account import Account
from hyperliquid.exchange import Exchange
from trading import GTC, IOC, connect, rest, status


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    with running(tmp_path_factory.mktemp("venue"), "--no-oracle") as venue:
        yield venue


def subscribe(socket: websocket.WebSocket, **subscription: Any) -> None:
    socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))


def heard(socket: websocket.WebSocket, channel: str) -> Any:
    return eventually(lambda: (it := json.loads(socket.recv()))["channel"] == channel and it)[
        "data"
    ]


def test_an_orders_fills_are_its_first_size_less_its_open_one_after_modifies(venue: Venue) -> None:
    maker, taker = venue.exchange(0), venue.exchange(1)
    user, sizes = maker.wallet.address, []
    with closing(websocket.create_connection(venue.url.replace("http", "ws") + "/ws", 30)) as ws:
        subscribe(ws, type="orderUpdates", user=user)
        heard(ws, "subscriptionResponse")
        (oid,) = rest(maker, "SOL", True, 10, [149])
        for fills, size in (([3, 1], 6), ([2], 9), ([], 5), ([5], None)):
            for lots in fills:
                taker.order("SOL", False, lots, 149, IOC)
            if size:
                maker.modify_order(oid, "SOL", True, size, 149, GTC)
            order = maker.info.query_order_by_oid(user, oid)["order"]["order"]
            sizes.append((float(order["origSz"]), float(order["sz"])))
            eventually(lambda: order in [it["order"] for it in heard(ws, "orderUpdates")])  # noqa: B023
    assert sizes == [(10, 6), (15, 9), (11, 5), (11, 0)]
    assert maker.info.historical_orders(user)[0]["order"] == order
    assert connect(venue, 0).fetch_order(str(oid), "SOL/USDC:USDC")["filled"] == 11


def test_a_native_fill_or_kill_order_has_a_known_time_in_force(venue: Venue) -> None:
    rest(venue.exchange(0), "SOL", False, 1, [151])
    venue.command("order", "buy", "1", "SOL", "151", "--fok", "--key", venue.key(2))
    (found,) = venue.info(type="historicalOrders", user=venue.wallets[2]["address"])
    assert (found["status"], found["order"]["tif"]) == ("filled", "Ioc")


def test_open_interest_and_the_mark_have_all_their_markets_places(venue: Venue) -> None:
    rest(venue.exchange(0), "ETH", False, 0.5, [2500])
    venue.exchange(1).order("ETH", True, 0.5, 2500, IOC)
    found = venue.info(type="metaAndAssetCtxs")[1][1]
    assert (found["openInterest"], found["markPx"]) == ("0.5000", "2500.00")


@pytest.mark.parametrize("coin, tick", [("LTC", 0.01), ("ODD", 0.25)])
def test_a_price_off_the_tick_trades_and_never_worse_than_asked(
    venue: Venue, coin: str, tick: float
) -> None:
    venue.command("admin", "list", coin, "--lot-decimals", "2", "--tick", str(tick), "--mark", "85")
    maker, taker = venue.exchange(3), venue.exchange(4)
    rest(maker, coin, False, 9, [85.501])
    rest(maker, coin, True, 9, [84.749])
    bid, ask = (float(side[0]["px"]) for side in maker.info.l2_snapshot(coin)["levels"])
    assert (bid, ask) == (round(84.75 - tick, 2), round(85.5 + tick, 2))
    assert "error" in status(taker.order(coin, True, 1, round(ask - 0.001, 3), IOC))
    assert float(status(taker.market_open(coin, True, 1))["filled"]["avgPx"]) == ask
    assert connect(venue, 4).create_order(f"{coin}/USDC:USDC", "market", "buy", 1, 85.1)["filled"]
    for kind, level, fires_at in (("sl", 84.499, 84.5 - tick), ("tp", 86.001, 86 + tick)):
        trigger = {"trigger": {"triggerPx": level, "isMarket": True, "tpsl": kind}}
        taker.order(coin, False, 1, level, trigger, reduce_only=True)
        order = taker.info.frontend_open_orders(taker.wallet.address)[0]
        assert float(order["triggerPx"]) == round(fires_at, 2)
    assert float(status(taker.market_close(coin))["filled"]["avgPx"]) == bid


def test_two_spellings_of_a_subscription_are_one(venue: Venue) -> None:
    user, agent = venue.wallets[5]["address"], Account.create().address
    venue.command("key", "add", agent, "--key", venue.key(5))
    spellings: list[list[dict[str, Any]]] = [
        [{"type": "userFills", "user": user} | it for it in ({}, {"aggregateByTime": False})],
        [{"type": "userEvents", "user": it} for it in (user, agent)],
        [{"type": "kestrelStream", "stream": {"trades": 0}} | it for it in ({}, {"after": 0})],
    ]
    with closing(websocket.create_connection(venue.url.replace("http", "ws") + "/ws", 30)) as ws:
        for first, second in spellings:
            subscribe(ws, **first)
            heard(ws, "subscriptionResponse")
            subscribe(ws, **second)
            assert "Already subscribed" in heard(ws, "error")
            ws.send(json.dumps({"method": "unsubscribe", "subscription": first}))
            subscribe(ws, **second)
            methods = [heard(ws, "subscriptionResponse")["method"] for _ in range(2)]
            assert methods == ["unsubscribe", "subscribe"]


def test_a_refused_subscription_can_be_asked_for_again_at_once(venue: Venue) -> None:
    with closing(websocket.create_connection(venue.url.replace("http", "ws") + "/ws", 30)) as ws:
        for _ in range(2_000):
            subscribe(ws, type="l2Book", coin="BTC", nSigFigs=9)
            assert heard(ws, "error").startswith("Invalid subscription")


def test_a_liquidation_has_its_mark_and_an_order_id(venue: Venue) -> None:
    maker, trader = venue.exchange(0), venue.exchange(6)
    user = trader.wallet.address
    venue.command("withdraw", "996500", "--key", venue.key(6))
    rest(maker, "BTC", False, 1, [65_000])
    trader.order("BTC", True, 1, 65_000, IOC)
    rest(maker, "BTC", True, 1, [62_400])
    venue.command("admin", "price", "BTC", "62500")
    fill, _ = eventually(lambda: it if len(it := trader.info.user_fills(user)) == 2 else None)
    venue.command("admin", "price", "BTC", "63000")
    assert (fill["px"], fill["liquidation"]["markPx"]) == ("62400.0", "62500.0")
    assert isinstance(fill["oid"], int) and trader.info.user_fills(user)[0] == fill
    forced, _ = venue.info(type="historicalOrders", user=user)
    told = forced["status"], forced["order"]["oid"], forced["order"]["origSz"]
    assert told == ("filled", fill["oid"], fill["sz"])
    assert venue.info(type="orderStatus", user=user, oid=fill["oid"])["order"] == forced


def test_a_takeover_is_told_as_the_backstop_and_as_a_liquidation_event(venue: Venue) -> None:
    venue.command("admin", "list", "DIP", "--lot-decimals", "0", "--tick", "1", "--mark", "1000")
    wallet = Account.create()
    venue.command("admin", "open-account", "--owner", wallet.address, "--deposit", "504")
    maker, trader, user = venue.exchange(0), Exchange(wallet, venue.url), wallet.address
    rest(maker, "DIP", False, 10, [1000])
    trader.order("DIP", True, 10, 1000, IOC)
    rest(maker, "DIP", True, 4, [955])
    with closing(websocket.create_connection(venue.url.replace("http", "ws") + "/ws", 30)) as ws:
        subscribe(ws, type="userEvents", user=user)
        heard(ws, "subscriptionResponse")
        venue.command("admin", "price", "DIP", "960")
        told = eventually(lambda: heard(ws, "user").get("liquidation"))
    venue.command("admin", "price", "DIP", "995")
    fills = sorted(trader.info.user_fills(user), key=lambda it: it["kestrelTrade"])[1:]
    how = [(it["sz"], it["liquidation"]["method"], it["liquidation"]["markPx"]) for it in fills]
    assert how == [("4.0", "market", "960.0"), ("6.0", "backstop", "960.0")]
    assert (told["lid"], told["liquidated_user"]) == (fills[0]["tid"], user.lower())
    assert (told["liquidated_ntl_pos"], told["liquidated_account_value"]) == ("9520.0", "80.0")


def test_a_fills_tid_never_explains_another_trade(venue: Venue) -> None:
    def explain(*words: Any) -> Any:
        flags: list[str | Path] = ["--json", "--cluster", venue.dir / "cluster.toml"]
        command = [BINARY, "records", "explain", "BTC", *map(str, words), *flags]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        return (
            json.loads(done.stdout)["parties"][0]["fill"]["trade"] if done.stdout else done.stderr
        )

    maker, taker = venue.exchange(7), venue.exchange(5)
    rest(maker, "BTC", False, 0.0002, [63_000.0] * 5_000)
    for _ in range(5):
        taker.order("BTC", True, 0.2, 63_000, IOC)
    first = venue.info(type="userFillsByTime", user=venue.wallets[7]["address"], startTime=0)
    late = first[9]
    eventually(lambda: explain(5_000) == 5_000, 60)
    assert explain(late["tid"]) == late["kestrelTrade"]
    # The market's first trade has the tid 4,096, and so many trades have been made.
    assert "--tid" in explain(4_096)
    assert (explain(4_096, "--tid"), explain(4_096, "--number")) == (1, 4_096)
