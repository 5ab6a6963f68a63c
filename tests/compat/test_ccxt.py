"""ccxt, unmodified apart from its URLs."""

import asyncio

import ccxt
import ccxt.pro
import pytest
from conftest import Venue
from trading import connect

ETH = "ETH/USDC:USDC"


def test_a_day_of_trading_through_a_leader_kill(venue: Venue) -> None:
    maker, taker = connect(venue, 0), connect(venue, 1)
    assert set(maker.load_markets()) == {"BTC/USDC:USDC", ETH, "SOL/USDC:USDC"}
    assert maker.fetch_status()["status"] == "ok" and maker.fetch_time() > 0
    assert taker.fetch_balance()["USDC"]["total"] == 1_000_000

    order = maker.create_order(ETH, "limit", "buy", 1, 2490, {"postOnly": True})
    venue.kill_leader()
    maker.edit_order(order["id"], ETH, "limit", "buy", 2, 2495.5)
    assert maker.fetch_order_book(ETH)["bids"][0][:2] == [2495.5, 2]
    assert taker.create_order(ETH, "market", "sell", 0.5, 2500)["average"] == 2495.5

    (live,) = maker.fetch_open_orders(ETH)
    assert (live["id"], live["filled"], live["remaining"]) == (order["id"], 0.5, 1.5)
    (position,) = taker.fetch_positions()
    assert (position["side"], position["contracts"], position["markPrice"]) == ("short", 0.5, 2500)
    (trade,) = maker.fetch_my_trades(ETH)
    assert (trade["order"], trade["takerOrMaker"], trade["amount"]) == (order["id"], "maker", 0.5)
    assert maker.fetch_ticker(ETH)["markPrice"] == 2500

    maker.cancel_order(order["id"], ETH)
    assert maker.fetch_order(order["id"], ETH)["status"] == "canceled"
    with pytest.raises(ccxt.OrderNotFound):
        maker.cancel_order(order["id"], ETH)
    with pytest.raises(ccxt.InsufficientFunds):
        maker.create_order(ETH, "limit", "buy", 19_000, 2400)


def test_streams_and_orders_over_the_socket(venue: Venue) -> None:
    sol = "SOL/USDC:USDC"

    async def trade() -> None:
        maker, taker = connect(venue, 2, ccxt.pro), connect(venue, 3, ccxt.pro)
        try:
            assert (await maker.watch_order_book(sol))["asks"] == []
            assert (await maker.watch_ticker(sol))["markPrice"] == 150
            watches = maker.watch_orders(sol), maker.watch_my_trades(sol), maker.watch_trades(sol)
            orders, fills, trades = map(asyncio.ensure_future, watches)
            await asyncio.sleep(0.5)
            order = await maker.create_order_ws(sol, "limit", "sell", 3, 150.25)
            assert (await orders)[0]["id"] == order["id"]
            await taker.create_order(sol, "limit", "buy", 1, 151)
            assert (await fills)[0]["price"] == (await trades)[0]["price"] == 150.25
            while (await maker.watch_order_book(sol))["asks"][0][:2] != [150.25, 2]:
                pass
        finally:
            await asyncio.gather(maker.close(), taker.close())

    asyncio.run(asyncio.wait_for(trade(), 60))
