"""How a bot hears from `test_bots.py`, and tells it its books."""

import json
import sys
from collections.abc import Iterable, Iterator
from queue import SimpleQueue
from threading import Thread

# An order's id at the venue, a size and a price.
Row = tuple[object, object, object]

_lines: SimpleQueue[str] = SimpleQueue()


def _listen() -> None:
    for line in sys.stdin:
        _lines.put(line)


Thread(target=_listen, daemon=True).start()


def commands() -> Iterator[list[str]]:
    """Those that have come: `buy SIZE PRICE` or `cancel OID`."""
    while not _lines.empty():
        yield _lines.get().split()


def tell_books(orders: Iterable[Row], fills: Iterable[Row], position: object) -> None:
    books = {"orders": list(orders), "fills": list(fills), "position": position}
    print(f"BOOKS {json.dumps(books, default=str)}\n", end="", flush=True)
