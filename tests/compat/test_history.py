"""History and orders are whole, however much an account has done."""

import asyncio
import os
import signal
from contextlib import suppress
from typing import Any

import ccxt.pro
from conftest import Venue, eventually, freeze
from hyperliquid.utils.types import Cloid
from trading import ALO, GTC, IOC, cancel, connect, now, paged, rest, status


def test_paging_gives_every_fill_and_loses_none_of_a_block(venue: Venue) -> None:
    maker, taker = venue.exchange(0), venue.exchange(1)
    oids = rest(maker, "ETH", False, 0.01, [2500.0] * 4_500)
    # One order meets at most 1,000 others, and one batch trades in one block.
    buy = {"coin": "ETH", "is_buy": True, "limit_px": 2500, "order_type": IOC, "reduce_only": False}
    for sizes in ([10, 10, 5], [10, 5], [5]):
        taker.bulk_orders([buy | {"sz": size} for size in sizes])
    user, info = maker.wallet.address, maker.info
    fills = paged(lambda start: info.user_fills_by_time(user, start))
    assert [it["oid"] for it in fills] == oids
    # Hyperliquid's docs say to ask again from the last time itself.
    first = info.user_fills_by_time(user, 0)
    assert (
        len(first) < len(fills)
        and info.user_fills_by_time(user, first[-1]["time"])[-1] == fills[-1]
    )
    assert info.user_fills(user) == fills[:-2001:-1]
    assert (
        info.user_fills_by_time(user, fills[2500]["time"], fills[2500]["time"]) == fills[2500:4000]
    )

    combined = info.user_fills_by_time(taker.wallet.address, 0, aggregate_by_time=True)
    assert [(it["sz"], it["startPosition"], it["fee"]) for it in combined] == [
        (f"{size}.0", f"{start}.0", f"{size}.0")
        for size, start in ((10, 0), (10, 10), (5, 20), (10, 25), (5, 35), (5, 40))
    ]


def test_a_fill_and_its_order_are_found_behind_21_000_other_updates(venue: Venue) -> None:
    maker, taker = venue.exchange(2), venue.exchange(3)
    user, info, cloid, before = maker.wallet.address, maker.info, Cloid.from_int(7), now()
    filled = status(maker.order("SOL", False, 1, 150, GTC, cloid=cloid))["resting"]["oid"]
    half = status(maker.order("SOL", False, 2, 150, GTC))["resting"]["oid"]
    taker.order("SOL", True, 2, 150, IOC)
    after = now()
    rest(maker, "BTC", True, 0.0002, [60_000.0] * 21_000)
    # Each of these fills is an update of its own.
    while info.open_orders(user)[0]["coin"] == "BTC":
        taker.order("BTC", False, 4.2, 60_000, IOC)

    assert [(it["oid"], it.get("cloid")) for it in info.user_fills_by_time(user, 0)[:2]] == [
        (filled, cloid.to_raw()),
        (half, None),
    ]
    for found in (info.query_order_by_oid(user, filled), info.query_order_by_cloid(user, cloid)):
        assert (found["order"]["status"], found["order"]["order"]["origSz"]) == ("filled", "1.0")
    old = info.open_orders(user)[-1]
    assert (old["oid"], old["sz"], old["origSz"]) == (half, "1.0", "2.0")
    assert before - 200 <= old["timestamp"] <= after + 200


def test_a_rejected_order_has_a_status(venue: Venue) -> None:
    trader = venue.exchange(4)
    user = trader.wallet.address
    trader.update_leverage(1, "ETH")
    (ask,) = rest(trader, "ETH", False, 1, [2600])
    attempts = {
        "perpMarginRejected": (1_000, 2400, GTC),
        "badAloPxRejected": (1, 2600, ALO),
        "iocCancelRejected": (1, 2000, IOC),
    }
    for number, (expected, (size, price, kind)) in enumerate(attempts.items()):
        cloid = Cloid.from_int(number + 1)
        assert "error" in status(trader.order("ETH", True, size, price, kind, cloid=cloid))
        found = trader.info.query_order_by_cloid(user, cloid)["order"]
        assert (found["status"], found["order"]["limitPx"]) == (expected, f"{price}.0")
    cancel(trader, "ETH", [ask])
    listed = [it["status"] for it in trader.info.historical_orders(user)]
    assert listed == ["canceled", *reversed(attempts)]


def test_ccxt_learns_what_happened_while_its_gateway_was_dead(venue: Venue) -> None:
    taker, sol = venue.exchange(6), "SOL/USDC:USDC"
    taker.base_url = venue.urls[1]

    async def watch() -> None:
        maker = connect(venue, 5, ccxt.pro)

        async def until(state: str) -> Any:
            while not maker.orders or maker.orders[-1]["status"] != state:
                with suppress(ccxt.NetworkError):
                    await maker.watch_orders(sol)
                await asyncio.sleep(0.05)
            return maker.orders[-1]

        try:
            await maker.load_markets()
            opened = asyncio.ensure_future(until("open"))
            order = await maker.create_order(sol, "limit", "buy", 1, 149)
            await opened
            gateway = venue.pid("gateway-1")
            freeze(gateway)
            try:
                assert "filled" in status(taker.order("SOL", False, 1, 149, IOC))
            finally:
                os.kill(gateway, signal.SIGKILL)
            closed = await until("closed")
            assert (closed["id"], closed["filled"]) == (order["id"], 1)
        finally:
            await maker.close()

    asyncio.run(asyncio.wait_for(watch(), 60))
    eventually(lambda: "Started again" in venue.output.read_text())
