"""Times one Python process that trades in batches, and checks every result.

Usage: python scripts/time_python_client.py kestrel-data   (with `kestrel up` running)

It builds each order from decimals and reads each result. Half of the operations place orders,
mostly in one market, and half cancel them. Its CPU time includes the client's own threads.
"""

import asyncio
import itertools
import random
import sys
import time
from collections import deque
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

from kestrel import AsyncClient, AsyncPending, Cancel, Client, Market, Pending, Place, Result

SECONDS, RESTING = 4, 500
#: Answers take about 100 ms, so this bounds the rate. The venue's windows bound it in turn.
OPERATIONS_IN_FLIGHT = 16_000


def batches(markets: dict[str, Market], size: int) -> Iterator[list[Place | Cancel]]:
    def operations() -> Iterator[Place | Cancel]:
        resting: deque[int] = deque()
        for name in itertools.cycle(random.choices(["BTC", "ETH", "SOL"], [16, 3, 1], k=1_000)):
            market = markets[name]
            price = market.mark - market.tick * random.randrange(1, 200)
            order = Place(name, "buy", Decimal("0.1"), price, tif="post_only")
            resting.append(order.client_id)
            yield order
            if len(resting) > RESTING:
                yield Cancel(resting.popleft())

    endless, end = operations(), time.monotonic() + SECONDS
    while time.monotonic() < end:
        yield list(itertools.islice(endless, size))


def checked(results: list[Result]) -> int:
    for result in results:
        assert not result.check().gone
    return len(results)


def blocking(files: tuple[Path, Path], size: int) -> int:
    with Client.connect(*files) as client:
        done, sent = 0, deque[Pending[list[Result]]]()
        for batch in batches(client.markets(), size):
            sent.append(client.submit(batch))
            if len(sent) * size >= OPERATIONS_IN_FLIGHT:
                done += checked(sent.popleft().result())
        done += sum(checked(it.result()) for it in sent)
        client.cancel_all()
        return done


async def awaiting(files: tuple[Path, Path], size: int) -> int:
    async with await AsyncClient.connect(*files) as client:
        done, sent = 0, deque[AsyncPending[list[Result]]]()
        for batch in batches(await client.markets(), size):
            sent.append(client.submit(batch))
            if len(sent) * size >= OPERATIONS_IN_FLIGHT:
                done += checked(await sent.popleft().result())
        for it in sent:
            done += checked(await it.result())
        await client.cancel_all()
        return done


def main(folder: Path) -> None:
    files = folder / "cluster.toml", folder / "keys/account-1.key"
    for size, is_async in itertools.product((1, 10, 100, 1_000), (False, True)):
        began, cpu = time.monotonic(), time.process_time()
        done = asyncio.run(awaiting(files, size)) if is_async else blocking(files, size)
        rate, cost = done / (time.monotonic() - began), (time.process_time() - cpu) / done
        way = "asyncio" if is_async else "blocking"
        print(
            f"batches of {size:4}, {way:8}: {rate:7.0f} a second, {cost * 1e6:4.1f} µs of CPU each"
        )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
