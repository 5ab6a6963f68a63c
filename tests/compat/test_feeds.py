"""Books, accounts' states, and what a client is told of things that the venue does not have."""

import asyncio
import json
from fractions import Fraction
from typing import Any

import ccxt.pro
from conftest import Venue
from hyperliquid.utils.signing import sign_l1_action
from sockets import follow, until
from trading import GTC, IOC, cancel, connect, now, rest, status


def test_bbo_tells_each_new_best_and_nothing_else(venue: Venue) -> None:
    maker = venue.exchange(0)
    with follow(venue, "bbo", coin="SOL") as socket:
        assert json.loads(socket.recv())["data"]["bbo"] == [None, None]
        oids = [oid for it in (140, 139, 141) for oid in rest(maker, "SOL", True, 1, [it, it])]
        heard = until(socket, lambda it: it["bbo"][0]["px"] == "141.0")
        levels = [{"px": price, "sz": "2.0", "n": 2} for price in ("140.0", "141.0")]
        assert [it["bbo"] for it in heard] == [[level, None] for level in levels]
        with follow(venue, "bbo", coin="SOL") as newcomer:
            assert json.loads(newcomer.recv())["data"]["bbo"] == [levels[1], None]
    cancel(maker, "SOL", oids)


def test_a_book_is_grouped_by_its_figures(venue: Venue) -> None:
    maker = venue.exchange(0)
    oids = rest(maker, "ETH", True, 1, [2499, 2491, 2489]) + rest(maker, "ETH", False, 1, [2501])
    levels = [
        [{"px": "2490.0", "sz": "2.0", "n": 2}, {"px": "2480.0", "sz": "1.0", "n": 1}],
        [{"px": "2510.0", "sz": "1.0", "n": 1}],
    ]
    assert venue.info(type="l2Book", coin="ETH", nSigFigs=3)["levels"] == levels
    with follow(venue, "l2Book", coin="ETH", nSigFigs=3, mantissa=None) as socket:
        assert json.loads(socket.recv())["data"]["levels"] == levels
    assert venue.post("/info", {"type": "l2Book", "coin": "ETH", "nSigFigs": 1}).status_code == 400
    cancel(maker, "ETH", oids)


def test_an_accounts_views_follow_it(venue: Venue) -> None:
    maker, taker = venue.exchange(0), venue.exchange(1)
    user = taker.wallet.address
    with (
        follow(venue, "openOrders", user=user) as orders,
        follow(venue, "userHistoricalOrders", user=user) as history,
        follow(venue, "webData2", user=user) as web,
        follow(venue, "allDexsClearinghouseState", user=user) as states,
        follow(venue, "activeAssetData", user=user, coin="ETH") as asset,
    ):
        (oid,) = rest(taker, "ETH", True, 1, [2400])
        rest(maker, "ETH", False, 2, [2500])
        taker.order("ETH", True, 2, 2500, IOC)
        taker.update_leverage(3, "ETH")
        until(orders, lambda it: [order["oid"] for order in it["orders"]] == [oid])
        until(history, lambda it: any(row["status"] == "filled" for row in it["orderHistory"]))
        until(web, lambda it: it["openOrders"] and it["clearinghouseState"]["assetPositions"])
        until(states, lambda it: it["clearinghouseStates"][0][1]["assetPositions"])
        until(asset, lambda it: it["leverage"] == {"type": "cross", "value": 3})
    assert [it["sz"] for it in venue.info(type="recentTrades", coin="ETH")] == ["2.0"]
    both = venue.info(type="batchClearinghouseStates", users=[user, maker.wallet.address])
    assert [it["assetPositions"][0]["position"]["szi"] for it in both] == ["2.0", "-2.0"]

    async def watch() -> Any:
        async with connect(venue, 1, ccxt.pro) as client:
            return await asyncio.wait_for(client.watch_positions(), 30)

    assert [it["contracts"] for it in asyncio.run(watch())] == [2]


def test_the_largest_size_to_trade_is_what_the_margin_allows(venue: Venue) -> None:
    trader = venue.exchange(2)
    trader.update_leverage(1, "SOL")
    oids = rest(trader, "SOL", True, 100, [140])
    told = venue.info(type="activeAssetData", user=trader.wallet.address, coin="SOL")
    most = float(told["maxTradeSzs"][0])
    state = venue.info(type="clearinghouseState", user=trader.wallet.address)
    summary = state["marginSummary"]
    assert summary["totalNtlPos"] == "0.0"
    lots = (Fraction(summary["accountValue"]) / Fraction(told["markPx"]) - 100) * 100
    # It leaves room for a taker's fee, which a resting order does not need.
    assert most == int(lots / Fraction("1.0004")) / 100
    assert "margin" in status(trader.order("SOL", True, (int(lots) + 1) / 100, 140, GTC))["error"]
    cancel(trader, "SOL", oids + rest(trader, "SOL", True, int(lots) / 100, [140]))


def test_always_place_moves_a_stop_and_renames_it(venue: Venue) -> None:
    trader = venue.exchange(3)

    def stop(level: str, name: int) -> Any:
        kind = {"trigger": {"isMarket": True, "triggerPx": level, "tpsl": "sl"}}
        return {"a": 1, "b": True, "p": level, "s": "1", "r": False, "t": kind, "c": hex(name)}

    def act(**action: Any) -> Any:
        signature = sign_l1_action(trader.wallet, action, None, nonce := now(), None, False)
        body = {"action": action, "nonce": nonce, "signature": signature}
        return status(venue.post("/exchange", body).json())

    old = act(type="order", orders=[stop("2600", 1)], grouping="na")["resting"]["oid"]
    new = act(type="modify", oid=old, order=stop("2700", 2), a=True)["resting"]["oid"]
    assert "error" in act(type="batchModify", modifies=[{"oid": new, "order": stop("", 3)}], a=True)
    (live,) = venue.info(type="openOrders", user=trader.wallet.address)
    assert (live["oid"], live["triggerPx"], int(live["cloid"], 16)) == (new, "2700.0", 2)


def test_ccxt_asks_once_for_its_builder_fee_and_nobody_pays_it(venue: Venue) -> None:
    client = connect(venue, 3)
    rest(venue.exchange(0), "BTC", False, 0.01, [65_000])
    client.create_order("BTC/USDC:USDC", "limit", "buy", 0.01, 65_000)
    assert client.options["approvedBuilderFee"]
    (fill,) = venue.info(type="userFills", user=client.walletAddress)
    assert fill["fee"] == "0.26", "the taker's fee of 0.04%"


def test_a_refused_subscription_is_named_and_the_others_go_on(venue: Venue) -> None:
    user = venue.wallets[0]["address"]
    with follow(venue, "notification", user=user) as socket:

        def subscribe(**subscription: Any) -> Any:
            socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))
            return json.loads(socket.recv())["data"]

        for wrong in ({"type": "nonsense"}, {"type": "bbo", "coin": "NONE"}):
            named = json.dumps(wrong, separators=(",", ":"))
            assert subscribe(**wrong).startswith(f"Invalid subscription {named}: ")
        for kind, field in [("twapStates", "states"), ("userTwapHistory", "history")]:
            assert subscribe(type=kind, user=user)["method"] == "subscribe"
            assert json.loads(socket.recv())["data"][field] == []
        subscribe(type="assetCtxs", dex="")
        assert len(json.loads(socket.recv())["data"]["ctxs"]) == len(venue.info(type="allMids"))


def test_markets_tell_their_margin_tables_and_next_funding(venue: Venue) -> None:
    (meta,) = venue.info(type="allPerpMetas")
    btc, before = meta["universe"][0], now()
    table = venue.info(type="marginTable", id=btc["marginTableId"])
    assert table == dict(meta["marginTables"])[btc["marginTableId"]]
    assert table["marginTiers"] == [{"lowerBound": "0.0", "maxLeverage": btc["maxLeverage"]}]
    assert float(btc["kestrelMaintenanceRate"]) == 1 / (2 * btc["maxLeverage"])
    assert (btc["kestrelBackstopRate"], btc["kestrelLiquidationFee"]) == ("0.02", "0.005")
    funding = dict(dict(venue.info(type="predictedFundings"))["BTC"])["HlPerp"]
    assert before - 10_000 < funding["nextFundingTime"] <= now() + 3_600_000
