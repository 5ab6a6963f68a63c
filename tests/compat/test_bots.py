"""Bots trade through the loss of a leader and of their gateway, and end with the venue's books.

KESTREL_BOTS names the clients. `bots/run` installs and names all seven.
"""

import os
import signal
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import requests
from bot_processes import Books, Bot, started
from conftest import Venue, eventually, freeze, running
from trading import IOC, rest, status

NAMES = os.environ.get("KESTREL_BOTS", "sdk ccxt").split()
# freqtrade waits for a minute's candle to close.
PATIENCE_S = 150
NO_WALLETS_KEY = "keys/account-10.key"


def agree(venue: Venue, bots: list[Bot], is_expected: Callable[[Books], object]) -> None:
    """Waits until the venue has the expected books for each bot, and the bot has the same."""
    deadline = time.monotonic() + PATIENCE_S
    for bot in bots:
        own = true = None
        while not (true and is_expected(true) and own == true):
            assert time.monotonic() < deadline, f"see {bot.log}\n  own: {own}\nvenue: {true}"
            time.sleep(0.1)
            with suppress(requests.HTTPError):
                own, true = bot.own_books(), bot.books_at(venue)


def send(bots: list[Bot], command: str) -> None:
    for bot in bots:
        bot.send(command)


def order_at(books: Books, price: int) -> int | None:
    return next((oid for oid, terms in books.orders.items() if terms[1] == price), None)


def bid(venue: Venue, bots: list[Bot], price: int) -> None:
    send(bots, f"buy 0.2 {price}")
    agree(venue, bots, lambda it: order_at(it, price))


def sell_down_to(house: Any, price: float) -> None:
    assert "filled" in status(house.order("ETH", False, 50, price, IOC))


def that_logged(bots: list[Bot], text: str) -> list[str]:
    return [it.name for it in bots if text in it.log.read_text()]


def is_serving(venue: Venue) -> bool:
    with suppress(requests.ConnectionError):
        return venue.post("/info", {"type": "meta"}).ok
    return False


def test_bots_end_with_the_venues_orders_fills_and_position(tmp_path: Path) -> None:
    with running(tmp_path, local_accounts=False) as theirs, ExitStack() as stack:
        # The house trades with them, and the truth is read, through another gateway than theirs.
        venue = replace(theirs, urls=theirs.urls[1:])
        house = venue.exchange(0)
        rest(house, "ETH", False, 50, [2510])
        rest(house, "ETH", True, 50, [2400])
        venue.command("order", "buy", "0.1", "ETH", "2510", "--key", venue.dir / NO_WALLETS_KEY)
        bots = []
        for at, name in enumerate(NAMES, 1):
            # So that its ledger has both kinds of row to parse.
            venue.command("withdraw", "1", "--key", venue.key(at))
            bot = started(name, theirs.url, venue.wallets[at], tmp_path / name)
            bots.append(stack.enter_context(bot))
        quoting = [it for it in bots if it.name != "freqtrade"]
        agree(venue, [it for it in bots if it not in quoting], lambda it: it.fills and it.orders)
        agree(venue, quoting, lambda it: True)

        bid(venue, quoting, 2490)
        bid(venue, quoting, 2470)
        for at, quoter in enumerate(quoting):
            rest(house, "ETH", False, 0.1, [2495 + at])
            quoter.send(f"buy 0.3 {2495 + at}")
            agree(venue, [quoter], lambda it: (len(it.orders), len(it.fills)) == (3, 1))

        send(bots, "buy 0.1 2510")
        venue.kill_leader()
        agree(venue, bots, lambda it: len(it.fills) == 2)
        # Hummingbot says this of a fill that its socket did not bring, and then polls for it.
        assert not that_logged(bots, "fill updates did not arrive")

        # Two of each one's orders fill unheard, and it sends a third into the void.
        gateway = theirs.pid("gateway-1")
        freeze(gateway)
        try:
            send(quoting, "buy 0.2 2460")
            sell_down_to(house, 2490)
        finally:
            os.kill(gateway, signal.SIGKILL)
        eventually(lambda: theirs.pid("gateway-1") != gateway and is_serving(theirs), 60)
        agree(venue, quoting, lambda it: len(it.fills) == 3)

        bid(venue, quoting, 2485)
        bid(venue, quoting, 2480)
        bid(venue, quoting, 2450)
        for quoter in quoting:
            quoter.send(f"cancel {order_at(quoter.books_at(venue), 2480)}")
        agree(venue, quoting, lambda it: not order_at(it, 2480))
        send(bots, "buy 0.1 2510")
        sell_down_to(house, 2475)
        agree(venue, quoting, lambda it: len(it.fills) == 5 and str(it.position) == "0.9")
        agree(venue, bots, lambda it: len(it.fills) >= 3 and it.orders)
        # That is how the Rust SDK drops a message that it cannot parse.
        assert not that_logged(bots, "Error processing data")
