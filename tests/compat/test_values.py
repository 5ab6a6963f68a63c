"""Each field against what the venue then does, and against Hyperliquid's docs."""

import json
from collections.abc import Iterator
from contextlib import closing
from decimal import Decimal
from typing import Any

import ccxt
import pytest
import websocket
from conftest import Venue, eventually, running
from trading import GTC, IOC, cancel, connect, rest, status


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    """Only the tests move its marks."""
    with running(tmp_path_factory.mktemp("venue"), "--no-oracle") as venue:
        yield venue


def context(venue: Venue, market: int) -> Any:
    return venue.info(type="metaAndAssetCtxs")[1][market]


def position(trader: Any) -> Any:
    (held,) = trader.info.user_state(trader.wallet.address)["assetPositions"]
    return held["position"]


def test_a_sockets_book_outlives_its_first_5_000_levels_and_counts_orders(venue: Venue) -> None:
    maker = venue.exchange(0)
    best = rest(maker, "BTC", True, 0.0002, [64_000.0 - step for step in range(5_000)])
    deep = rest(maker, "BTC", True, 0.0002, [59_000.0 - step // 3 for step in range(3_000)])
    with closing(websocket.create_connection(venue.url.replace("http", "ws") + "/ws", 30)) as ws:
        book = {"type": "l2Book", "coin": "BTC"}
        ws.send(json.dumps({"method": "subscribe", "subscription": book}))
        ws.recv()
        assert float(json.loads(ws.recv())["data"]["levels"][0][0]["px"]) == 64_000
        cancel(maker, "BTC", best + deep[:1])
        expected = venue.info(**book)["levels"]
        eventually(lambda: json.loads(ws.recv())["data"]["levels"] == expected, 10)
    assert expected[0][:2] == [
        {"px": "59000.0", "sz": "0.0004", "n": 2},
        {"px": "58999.0", "sz": "0.0006", "n": 3},
    ]
    cancel(maker, "BTC", deep[1:])


def test_a_stop_market_order_trades_below_its_trigger(venue: Venue) -> None:
    maker, trader = venue.exchange(0), venue.exchange(1)
    rest(maker, "BTC", False, 0.1, [65_000])
    trader.order("BTC", True, 0.1, 65_000, IOC)
    rest(maker, "BTC", True, 0.1, [63_999])
    stop = {"trigger": {"triggerPx": 64_000, "isMarket": True, "tpsl": "sl"}}
    oid = status(trader.order("BTC", False, 0.1, 64_000, stop, reduce_only=True))["resting"]["oid"]
    venue.command("admin", "price", "BTC", "64000")
    found = trader.info.query_order_by_oid(trader.wallet.address, oid)["order"]
    assert (found["status"], found["order"]["limitPx"]) == ("filled", "57600.0")


def test_an_isolated_order_takes_its_margin_from_the_account(venue: Venue) -> None:
    maker, client, eth = venue.exchange(0), connect(venue, 2), "ETH/USDC:USDC"
    client.set_margin_mode("isolated", eth, {"leverage": 10})
    rest(maker, "ETH", False, 4, [2500])
    assert client.create_order(eth, "market", "buy", 4, 2500)["filled"] == 4
    (held,) = client.fetch_positions()
    assert (held["marginMode"], held["collateral"]) == ("isolated", 1_000)
    with pytest.raises(ccxt.InsufficientFunds):
        client.create_order(eth, "limit", "buy", 4_000, 2400)
    rest(maker, "ETH", True, 4, [2500])
    client.create_order(eth, "market", "sell", 4, 2500)
    assert client.fetch_balance()["USDC"]["free"] == 1_000_000 - 8


@pytest.mark.parametrize("wallet, buys", [(3, True), (4, False)])
def test_the_liquidation_price_is_where_margin_runs_out(
    venue: Venue, wallet: int, buys: bool
) -> None:
    user, coin = venue.wallets[wallet]["address"], f"COIN{wallet}"
    venue.command("admin", "list", coin, "--lot-decimals", "0", "--tick", "0.000001", "--mark", "1")
    venue.command("withdraw", "999000", "--key", venue.key(wallet))
    maker, trader = venue.exchange(0), venue.exchange(wallet)
    rest(maker, coin, not buys, 10_000, [1])
    trader.order(coin, buys, 10_000, 1, IOC)
    edge = Decimal(position(trader)["liquidationPx"]).quantize(Decimal("0.000001"))
    toward = Decimal("-0.000001" if buys else "0.000001")
    for price, is_short in ((edge - toward, False), (edge + toward, True)):
        venue.command("admin", "price", coin, str(price))
        state = trader.info.user_state(user)
        value = Decimal(state["crossMarginSummary"]["accountValue"])
        assert (value < Decimal(state["crossMaintenanceMarginUsed"])) == is_short

    crash = round(float(edge + 15_000 * toward), 4)
    rest(maker, coin, buys, 10_000, [crash])
    venue.command("admin", "price", coin, str(crash))
    eventually(lambda: not trader.info.user_state(user)["assetPositions"])
    closed, opened = trader.info.user_fills(user)
    assert closed["liquidation"]["liquidatedUser"] == user.lower()
    assert "liquidation" not in opened


def test_a_market_shows_its_depth_its_next_funding_and_a_jump(venue: Venue) -> None:
    maker = venue.exchange(5)
    oids = rest(maker, "SOL", True, 40, [151.5, 151.2]) + rest(maker, "SOL", False, 40, [152, 153])
    found = eventually(lambda: (it := context(venue, 2))["funding"] != "0.0" and it)
    assert (found["impactPxs"], found["midPx"]) == (["151.2", "153.0"], "151.75")
    assert abs(Decimal(found["premium"]) / 8 - Decimal(found["funding"])) < Decimal("0.000002")
    cancel(maker, "SOL", oids)
    venue.command("admin", "guards", "--jump-wait-ms", "60000")
    venue.command("admin", "price", "SOL", "300")
    found = context(venue, 2)
    assert (found["markPx"], found["oraclePx"], found["kestrelTrust"]) == (
        "150.0000",
        "300.0",
        "jumping",
    )
    venue.command("admin", "price", "SOL", "150")


def test_a_wrong_address_or_dex_is_refused(venue: Venue) -> None:
    assert venue.post("/info", {"type": "openOrders", "user": "0x12"}).status_code == 422
    assert venue.info(type="openOrders", user="0x" + "12" * 20, dex="") == []
    for kind in ("meta", "allMids", "clearinghouseState"):
        request = {"type": kind, "user": venue.wallets[0]["address"], "dex": "xyz"}
        assert "Unknown dex" in venue.post("/info", request).json()["msg"]


def test_halts_and_stale_marks_show(venue: Venue) -> None:
    client = connect(venue, 6)
    venue.command("admin", "halt", "ETH")
    assert context(venue, 1)["kestrelStatus"] == "halted"
    assert "not open" in status(venue.exchange(6).order("ETH", True, 1, 2400, GTC))["error"]
    found = client.fetch_status()
    assert (found["status"], found["info"]["kestrelTroubled"][0]["coin"]) == ("ok", "ETH")
    venue.command("admin", "limits", "--price-age-ms", "1000")
    eventually(lambda: client.fetch_status()["status"] == "maintenance")
    assert context(venue, 0)["kestrelTrust"] == "stale"
