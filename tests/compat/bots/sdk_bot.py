"""A bot on Hyperliquid's Python SDK. It keeps its books from the feeds."""

import sys
import time
from typing import Any

from commands import commands, tell_books
from eth_account import Account
from hyperliquid.exchange import Exchange
from hyperliquid.info import Info
from hyperliquid.utils.error import Error
from requests import RequestException

url, user, private_key = sys.argv[1:]
orders: dict[int, Any] = {}
fills: dict[int, Any] = {}


def follow() -> Any:
    info = Info(url)
    info.subscribe(
        {"type": "orderUpdates", "user": user},
        lambda message: orders.update({it["order"]["oid"]: it for it in message["data"]}),
    )
    info.subscribe(
        {"type": "userFills", "user": user},
        lambda message: fills.update({it["tid"]: it for it in message["data"]["fills"]}),
    )
    return info


exchange, info = Exchange(Account.from_key(private_key), url), follow()
while True:
    time.sleep(0.2)
    try:
        for verb, *words in commands():
            if verb == "buy":
                print(exchange.order("ETH", True, *map(float, words), {"limit": {"tif": "Gtc"}}))
            else:
                print(exchange.cancel("ETH", int(words[0])))
        # The SDK never reconnects by itself.
        if not info.ws_manager.is_alive():
            info = follow()
        held = info.user_state(user)["assetPositions"]
    except (Error, RequestException) as error:
        print(repr(error))
        continue
    live = [it["order"] for it in list(orders.values()) if it["status"] == "open"]
    tell_books(
        [(it["oid"], it["sz"], it["limitPx"]) for it in live],
        [(it["oid"], it["sz"], it["px"]) for it in list(fills.values())],
        held[0]["position"]["szi"] if held else 0,
    )
