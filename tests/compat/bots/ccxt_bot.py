"""A bot on ccxt. Its books are the library's own caches of the feeds."""

import asyncio
import sys
from collections.abc import Awaitable, Callable

import ccxt.pro
from commands import commands, tell_books

ETH = "ETH/USDC:USDC"
url, user, private_key = sys.argv[1:]
client = ccxt.pro.hyperliquid({"walletAddress": user, "privateKey": private_key})
client.urls["api"] = {"public": url, "private": url, "ws": {"public": f"ws{url[4:]}/ws"}}


async def trade() -> None:
    await asyncio.sleep(0.2)
    for verb, *words in commands():
        if verb == "buy":
            await client.create_order(ETH, "limit", "buy", *map(float, words))
        else:
            await client.cancel_order(words[0], ETH)
    held = await client.fetch_positions([ETH])
    live = [it for it in client.orders or [] if it["status"] == "open"]
    tell_books(
        [(it["id"], it["remaining"], it["price"]) for it in live],
        [(it["order"], it["amount"], it["price"]) for it in client.myTrades or []],
        sum(it["contracts"] for it in held),
    )


async def keep_on(step: Callable[[], Awaitable[object]]) -> None:
    while True:
        try:
            await step()
        except ccxt.BaseError as error:
            print(repr(error))
            await asyncio.sleep(0.2)


async def main() -> None:
    await client.load_markets()
    await asyncio.gather(*map(keep_on, [client.watch_orders, client.watch_my_trades, trade]))


asyncio.run(main())
