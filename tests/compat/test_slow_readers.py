"""What a caller leaves unread comes out of its own share of a gateway, and holds up nobody else."""

import json
import socket
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any
from urllib.parse import urlparse

import pytest
import requests
import websocket
from conftest import Venue, eventually, running
from trading import rest


class Customer:
    """An account with its own token."""

    def __init__(self, venue: Venue, wallet: int, stack: ExitStack) -> None:
        made = venue.command("token", "new", "--json", "--key", venue.key(wallet))
        self.url, self.stack = json.loads(made)["urls"][0], stack
        self.trader = venue.exchange(wallet)
        self.orders = {"type": "openOrders", "user": self.trader.wallet.address}

    def rest(self, count: int) -> None:
        rest(self.trader, "BTC", True, 0.0002, [60_000.0] * count)

    def read(self, request: Any) -> requests.Response:
        return requests.post(self.url + "info", json=request, timeout=120)

    def leave_unread(self, request: Any) -> int:
        """Gives the answer's status, and takes no more of it."""
        url, body = urlparse(self.url), json.dumps(request)
        link = self.stack.enter_context(socket.socket())
        link.settimeout(120)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4_096)
        link.connect((url.hostname, url.port))
        head = f"POST {url.path}info HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}"
        link.sendall(f"{head}\r\n\r\n{body}".encode())
        return int(link.recv(20).split()[1])

    def say(self, **message: Any) -> Any:
        url = self.url.replace("http", "ws", 1) + "ws"
        link = websocket.create_connection(url, 120, skip_utf8_validation=True)
        self.stack.callback(link.shutdown)
        link.send(json.dumps(message))
        return link

    def post(self, request: Any) -> Any:
        return self.say(method="post", id=1, request={"type": "info", "payload": request})

    def subscribe(self, kind: str) -> Any:
        return self.say(method="subscribe", subscription=self.orders | {"type": kind})


@pytest.fixture
def customers(tmp_path: Path) -> Iterator[list[Customer]]:
    with running(tmp_path) as venue, ExitStack() as stack:
        yield [Customer(venue, wallet, stack) for wallet in range(2)]


def heard(link: Any) -> Any:
    while (message := json.loads(link.recv()))["channel"] == "error":
        if "gets no blocks" not in message["data"]:
            break
    return message


def test_unread_answers_fill_only_their_callers_share(customers: list[Customer]) -> None:
    hog, other = customers
    hog.rest(19_900)
    other.rest(2_000)
    assert 429 in (hog.leave_unread(hog.orders) for _ in range(150))
    assert heard(hog.post(hog.orders))["data"]["response"]["payload"]["code"] == 429
    assert hog.read({"type": "meta"}).ok
    assert heard(hog.post({"type": "meta"}))["data"]["response"]["type"] == "info"
    assert len(other.read(other.orders).json()) == 2_000
    assert len(heard(other.post(other.orders))["data"]["response"]["payload"]["data"]) == 2_000
    hog.stack.close()
    assert len(eventually(lambda: hog.read(hog.orders), 120).json()) == 19_900


def test_subscriptions_follow_only_so_many_orders(customers: list[Customer]) -> None:
    hog, other = customers
    hog.rest(20_000)
    other.rest(2_000)
    links = []
    while (first := heard(link := hog.subscribe("orderUpdates")))["channel"] != "error":
        links.append(link)
        assert len(links) <= 51, "a million orders are the limit"
        rows = 0
        while rows < 20_000:
            rows += link.recv().count('"oid"')
    assert len(links) == 51 and "too many live orders" in first["data"]
    assert heard(other.subscribe("orderUpdates"))["channel"] == "subscriptionResponse"
    assert heard(hog.subscribe("userFills"))["channel"] == "subscriptionResponse"


def test_unread_long_lists_hold_up_no_other_account(customers: list[Customer]) -> None:
    hog, other = customers
    for it in customers:
        it.rest(30_000)
    assert [hog.leave_unread(hog.orders) for _ in range(4)] == [200] * 4
    for _ in range(300):
        hog.subscribe("orderUpdates")
    assert heard(other.subscribe("userFills"))["channel"] == "subscriptionResponse"
    assert len(other.read(other.orders).json()) == 30_000


def test_a_large_message_goes_in_fragments(customers: list[Customer]) -> None:
    maker = customers[0]
    maker.rest(2_000)
    with closing(maker.post(maker.orders)) as link:
        frames = [link.recv_frame()]
        while not frames[-1].fin:
            frames.append(link.recv_frame())
    assert max(len(it.data) for it in frames) <= 64 << 10
    answer = json.loads(b"".join(it.data for it in frames))
    assert len(answer["data"]["response"]["payload"]["data"]) == 2_000
