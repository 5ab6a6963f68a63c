"""What several tests do with a socket."""

import json
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from typing import Any

import stalls
import websocket
from conftest import Venue


@contextmanager
def follow(venue: Venue, kind: str, **fields: Any) -> Iterator[Any]:
    """A socket whose subscription is confirmed, with that message as its `confirmation`."""
    url = venue.url.replace("http", "ws") + "/ws"
    socket: Any = websocket.create_connection(url, 30, skip_utf8_validation=True)
    with closing(socket):
        socket.send(json.dumps({"method": "subscribe", "subscription": {"type": kind, **fields}}))
        first = json.loads(socket.recv())
        assert first["channel"] == "subscriptionResponse", first
        socket.confirmation = first["data"]
        yield socket


def send_action(socket: Any, signed: Any) -> None:
    request = {"type": "action", "payload": signed}
    socket.send(json.dumps({"method": "post", "id": 1, "request": request}))


def post(socket: Any, signed: Any) -> Any:
    """An action's answer, which must be the next message, except for the warning of a doubt."""

    def attempt() -> Any:
        send_action(socket, signed)
        told = json.loads(socket.recv())["data"]
        if str(told).startswith("Post 1: "):
            told = json.loads(socket.recv())["data"]
        return told["response"]["payload"]

    return stalls.wait_out(attempt, lambda it: it.get("code", 0) >= 500 and it["msg"])


def until(socket: Any, is_last: Callable[[Any], Any]) -> list[Any]:
    """The data of its messages, up to one."""
    heard, deadline = [json.loads(socket.recv())["data"]], time.monotonic() + 120
    while not is_last(heard[-1]):
        assert time.monotonic() < deadline, "it did not come in time"
        heard.append(json.loads(socket.recv())["data"])
    return heard
