"""Quotes around the marks over the native protocol, and leans against its position.

Usage: python examples/native_quoter.py kestrel-data/cluster.toml kestrel-data/keys/account-1.key
It needs the package of docs/traders/python.md. Ctrl-C ends it, and its lease pulls the quotes.
"""

import asyncio
import sys
from contextlib import suppress
from decimal import Decimal

from kestrel import AsyncClient, InDoubt, Market, NotDone, Protect, Quote, ReadFailed, Unreachable

LEVEL_VALUE, LEVELS, SPREAD = 1_000, range(1, 4), Decimal("0.0005")


def ladder(market: Market, position: Decimal) -> Quote:
    fair = market.mark * (1 - SPREAD * position * market.mark / LEVEL_VALUE)
    size = market.round_size(LEVEL_VALUE / market.mark)
    # Where ticks are coarse, two levels round to one price, and a quote takes each price once.
    bids = {market.round_price(fair * (1 - SPREAD * n), "buy"): size for n in LEVELS}
    asks = {market.round_price(fair * (1 + SPREAD * n), "sell"): size for n in LEVELS}
    return Quote(market.name, [*bids.items()], [*asks.items()])


async def requote(client: AsyncClient) -> None:
    markets, account = await asyncio.gather(client.markets(), client.account())
    traded = [it for it in markets.values() if it.status == "open"]
    quotes = [ladder(it, account.position(it.name)) for it in traded]
    for quote, result in zip(quotes, await client.send(quotes, expires_in=2), strict=True):
        for rejection in result.rejections:
            print(f"{quote.market}: {rejection.message}", flush=True)


async def keep_quoting(client: AsyncClient) -> None:
    while True:
        try:
            await requote(client)
        except (NotDone, InDoubt, ReadFailed, Unreachable) as error:
            # A mass quote states all that is wanted, so the next one settles any doubt.
            print(error, flush=True)
        await asyncio.sleep(0.2)


async def main(cluster: str, key: str) -> None:
    async with await AsyncClient.connect(cluster, key) as client, asyncio.TaskGroup() as tasks:
        await client.cancel_on_disconnect(within=3)
        await client.run(Protect(size=5 * LEVEL_VALUE, window=1, freeze=1))
        updates = await client.updates()
        tasks.create_task(keep_quoting(client))
        async for update in updates:
            for fill in update.fills:
                print(f"{fill.side} {fill.size} {fill.market} at {fill.price}", flush=True)


if __name__ == "__main__":
    with suppress(KeyboardInterrupt):
        asyncio.run(main(*sys.argv[1:]))
