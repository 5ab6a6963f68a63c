"""What keeps a bot's socket and reads alive, and what bounds the memory that a socket can hold."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Event
from typing import Any

import requests
import websocket
from conftest import Venue, eventually


def connect(venue: Venue) -> "closing[websocket.WebSocket]":
    return closing(websocket.create_connection(venue.url.replace("http", "ws") + "/ws", 30))


def say(socket: websocket.WebSocket, **message: Any) -> Any:
    socket.send(json.dumps(message))
    return json.loads(socket.recv())


def test_padding_is_neither_kept_nor_echoed(venue: Venue) -> None:
    with connect(venue) as socket:
        padded = {"type": "trades", "coin": "ETH", "padding": [0] * 100_000}
        assert "at most 1024 bytes" in say(socket, method="subscribe", subscription=padded)["data"]
        assert len(say(socket, method="x" * 500_000)["data"]) < 1_000
    assert len(venue.post("/info", {"type": "x" * 500_000}).text) < 1_000


def test_posted_reads_wait_their_turn_and_are_all_answered(venue: Venue) -> None:
    request = {"type": "info", "payload": {"type": "allMids"}}
    with connect(venue) as socket:
        for number in range(600):
            socket.send(json.dumps({"method": "post", "id": number, "request": request}))
        replies = [json.loads(socket.recv())["data"] for _ in range(600)]
    assert {(it["id"], it["response"]["type"]) for it in replies} == {
        (number, "info") for number in range(600)
    }


def test_a_cursor_beyond_the_end_is_refused_and_the_socket_lives(venue: Venue) -> None:
    with connect(venue) as socket:
        ahead = {"type": "kestrelStream", "stream": {"trades": 0}, "after": 10**9}
        assert say(socket, method="subscribe", subscription=ahead)["channel"] == "error"
        assert say(socket, method="ping")["channel"] == "pong"


def test_a_socket_with_prices_outlives_the_loss_of_every_replica(venue: Venue) -> None:
    """The official SDK never reconnects."""
    pids = [venue.pid(f"replica-{it}") for it in range(1, 6)]
    with connect(venue) as socket:
        say(socket, method="subscribe", subscription={"type": "allMids"})
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            eventually(lambda: venue.post("/info", {"type": "meta"}).status_code == 503)
            time.sleep(1)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        assert [json.loads(socket.recv())["channel"] for _ in range(8)] == ["allMids"] * 8


def test_reads_do_not_fail_with_the_replica_that_had_them(venue: Venue) -> None:
    stop = Event()

    def poll(url: str) -> set[int]:
        statuses = set()
        while not stop.is_set():
            statuses.add(
                requests.post(url + "/info", json={"type": "meta"}, timeout=30).status_code
            )
        return statuses

    leader = eventually(lambda: venue.info(type="kestrelBoundaries")["leader"])
    followers = [f"replica-{it}" for it in range(1, 6) if it != leader]
    with ThreadPoolExecutor(4) as pool:
        pollers = [pool.submit(poll, url) for url in venue.urls * 2]
        try:
            time.sleep(0.5)
            os.kill(venue.pid(followers[0]), signal.SIGKILL)
            os.kill(venue.pid(followers[-1]), signal.SIGKILL)
            eventually(lambda: venue.output.read_text().count("Started again") == 2)
        finally:
            stop.set()
        assert [it.result() for it in pollers] == [{200}] * 4
