"""A market's followers get its current trades, or are told that they do not."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from typing import Any

import pytest
import websocket
from conftest import Venue
from sockets import follow
from trading import IOC, rest

STREAM = {"type": "kestrelStream", "stream": {"trades": 1}}


def sweep(venue: Venue, thousands: int) -> None:
    """Makes so many thousand trades in one block."""
    rest(venue.exchange(0), "ETH", False, 0.01, [2500.0] * 1_000 * thousands)
    buy = {"coin": "ETH", "is_buy": True, "limit_px": 2500, "order_type": IOC, "reduce_only": False}
    venue.exchange(1).bulk_orders([buy | {"sz": 10}] * thousands)
    rest(venue.exchange(1), "ETH", False, 10 * thousands, [2500.0])
    venue.exchange(0).order("ETH", True, 10 * thousands, 2500, IOC)


def test_a_blocks_trades_reach_every_follower_in_the_same_few_messages(venue: Venue) -> None:
    def hear(link: Any) -> list[Any]:
        messages: list[Any] = []
        while sum(map(len, messages)) < 1_001:
            messages.append(json.loads(link.recv())["data"])
        return messages

    # The second round begins after the last follower has left.
    for _ in range(2):
        with ExitStack() as stack:
            links = [stack.enter_context(follow(venue, "trades", coin="ETH")) for _ in range(3)]
            sweep(venue, 1)
            first, *others = map(hear, links)
        numbers = [it["kestrelTrade"] for message in first for it in message]
        assert numbers == list(range(numbers[0], numbers[0] + 1_001))
        assert others == [first, first] and len(first) <= 30


def narrow_link(venue: Venue, subscription: Any) -> Any:
    """A subscribed socket with a small receive buffer."""
    small = [(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)]
    url = venue.url.replace("http", "ws") + "/ws"
    link = websocket.create_connection(url, 30, sockopt=small, skip_utf8_validation=True)
    link.send(json.dumps({"method": "subscribe", "subscription": subscription}))
    assert json.loads(link.recv())["channel"] == "subscriptionResponse"
    return link


def first_error(link: Any, bytes_a_second: int) -> Any:
    while (message := json.loads(text := link.recv()))["channel"] != "error":
        time.sleep(len(text) / bytes_a_second)
    return message["data"]


@pytest.mark.parametrize(
    "subscription", [{"type": "trades", "coin": "ETH"}, STREAM], ids=lambda it: it["type"]
)
def test_a_follower_that_falls_behind_is_told(venue: Venue, subscription: Any) -> None:
    with closing(narrow_link(venue, subscription)) as link, ThreadPoolExecutor(1) as pool:
        # Far more than the kernel's buffers take, and than it reads in ten seconds.
        sweeps = [pool.submit(sweep, venue, 15) for _ in range(5)]
        assert "fallen behind" in first_error(link, 600_000)
        for it in sweeps:
            it.result()


def test_a_follower_that_keeps_reading_slowly_is_told_and_not_closed(venue: Venue) -> None:
    with closing(narrow_link(venue, STREAM)) as link, ThreadPoolExecutor(1) as pool:
        sweeps = [pool.submit(sweep, venue, 15) for _ in range(2)]
        # At this pace the kernel's largest send buffer takes over a minute to drain.
        assert "fallen behind" in first_error(link, 50_000)
        link.send(json.dumps({"method": "ping"}))
        while json.loads(link.recv())["channel"] != "pong":
            pass
        for it in sweeps:
            it.result()


def test_a_follower_that_stops_reading_is_told_why_it_is_closed(venue: Venue) -> None:
    with closing(narrow_link(venue, STREAM)) as link, ThreadPoolExecutor(1) as pool:
        sweeps = [pool.submit(sweep, venue, 15) for _ in range(2)]
        link.recv()
        # The socket is closed 10 s after its buffers are full, and its last words wait for 10 s.
        time.sleep(17)
        last = b""
        while (frame := link.recv_frame()).opcode != websocket.ABNF.OPCODE_CLOSE:
            last = frame.data
        assert json.loads(last)["channel"] == "error" and b"fallen behind" in last
        assert int.from_bytes(frame.data[:2]) == 1008 and b"fallen behind" in frame.data
        for it in sweeps:
            it.result()
