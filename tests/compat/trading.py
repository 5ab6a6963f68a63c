"""What several tests do with the two clients."""

import time
from collections.abc import Callable
from typing import Any

import ccxt
from conftest import Venue

GTC, ALO, IOC = ({"limit": {"tif": tif}} for tif in ("Gtc", "Alo", "Ioc"))


def connect(venue: Venue, wallet: int, library: Any = ccxt) -> Any:
    keys = venue.wallets[wallet]
    client = library.hyperliquid(
        {"walletAddress": keys["address"], "privateKey": keys["private_key"]}
    )
    socket = {"public": venue.url.replace("http", "ws") + "/ws"}
    client.urls["api"] = {"public": venue.url, "private": venue.url, "ws": socket}
    client.enableRateLimit = False
    return client


def statuses(response: Any) -> list[Any]:
    assert response["status"] == "ok", response
    return list(response["response"]["data"]["statuses"])


def status(response: Any) -> Any:
    (only,) = statuses(response)
    return only


def rest(trader: Any, coin: str, buys: bool, size: float, prices: list[float]) -> list[int]:
    """Rests an order at each price, and gives their ids."""
    order = {"coin": coin, "is_buy": buys, "sz": size, "order_type": GTC, "reduce_only": False}
    oids = []
    for at in range(0, len(prices), 999):
        batch = [order | {"limit_px": price} for price in prices[at : at + 999]]
        oids += [it["resting"]["oid"] for it in statuses(trader.bulk_orders(batch))]
    return oids


def cancel(trader: Any, coin: str, oids: list[int]) -> None:
    for at in range(0, len(oids), 999):
        batch = [{"coin": coin, "oid": oid} for oid in oids[at : at + 999]]
        assert set(statuses(trader.bulk_cancel(batch))) == {"success"}


def paged(read: Callable[[int], list[Any]], time_field: str = "time") -> list[Any]:
    """Every row, by asking again from after the last one's time."""
    rows: list[Any] = []
    while page := read(rows[-1][time_field] + 1 if rows else 0):
        rows += page
    return rows


def now() -> int:
    return int(time.time() * 1000)
