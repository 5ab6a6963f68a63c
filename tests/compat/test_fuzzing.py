"""Seeded mutations of WebSocket and FIX messages stop no node, and take little memory."""

import json
import os
import re
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from random import Random
from time import sleep
from typing import Any

import websocket
from conftest import Venue, eventually
from fix_client import Fix, Session, now, order
from test_extremes import ACTIONS, READS
from test_guards import signed
from test_hoarding import MIB, memory
from trading import now as nonce

SEEDS = range(int(os.environ.get("FUZZ_SEEDS", "10")))
NUMBERS = ["0", "-1", "1e308", "0.1e-99", *(str(2**it - 1) for it in (12, 16, 32, 63, 64, 127))]
ODD = ["", "null", "[]", "{}", '"', "\\u0000", "é" * 300, "[" * 200, "=", "|", "9" * 400]
FIX = [
    ("D", order("a", 1, "0.001", 50_000)),
    ("D", order("b", 2, "0.001", 70_000) + "|59=3|18=6|99=60000"),
    ("F", f"11=c|41=a|55=BTC|54=1|60={now()}"),
    ("G", order("d", 1, "0.002", 50_001) + "|41=a"),
    ("H", "11=a|55=BTC|54=1"),
    ("q", f"11=e|530=1|55=BTC|60={now()}"),
    ("AF", "584=f|585=7"),
    ("i", "117=g|296=1|302=1|304=1|295=1|299=1|55=BTC|132=50000|133=70000|134=0.001|135=0.001"),
    ("Z", "117=h|298=1|295=1|55=BTC"),
    ("1", "112=i"),
    ("2", "7=1|16=0"),
]


def mutated(random: Random, text: str) -> str:
    for _ in range(random.randrange(3)):
        pattern, others = random.choice([(r"\d+", NUMBERS)] * 3 + [(r"\w+|\W", ODD)])
        if found := list(re.finditer(pattern, text)):
            start, end = random.choice(found).span()
            text = text[:start] + random.choice(others) + text[end:]
    return text


def drain(read: Callable[[], str | bytes], heard: list[str | bytes]) -> None:
    def run() -> None:
        with suppress(OSError, websocket.WebSocketException):
            while data := read():
                heard.append(data)

    threading.Thread(target=run, daemon=True).start()


@contextmanager
def unharmed(venue: Venue) -> Iterator[ExitStack]:
    started, before = venue.output.read_text(), memory(venue, "VmHWM")
    with ExitStack() as stack:
        yield stack
        sleep(1)
    venue.run("cluster", "wait")
    assert venue.output.read_text() == started
    assert memory(venue, "VmHWM") - before < 500 * MIB


def test_sockets(venue: Venue) -> None:
    user, key = venue.wallets[0]["address"], venue.wallets[0]["private_key"]
    streams = [{kind: 1} for kind in ("book", "trades", "account")]
    reads: list[Any] = READS
    feeds: list[object] = [
        *({"type": "kestrelStream", "stream": it, "after": 1, "afterTime": 1} for it in streams),
        *({"type": "kestrelStream", "stream": it} for it in streams),
        *({"type": it, "user": user} for it in ("userFills", "orderUpdates", "webData2")),
        {"type": "l2Book", "coin": "ETH", "nSigFigs": 5, "mantissa": 2},
        {"type": "candle", "coin": "ETH", "interval": "1m"},
    ]

    def message(random: Random, number: int) -> object:
        if random.random() < 0.5:
            method = random.choice(["subscribe", "unsubscribe"])
            return {"method": method, "subscription": random.choice(feeds)}
        request = {"type": "info", "payload": {**random.choice(reads), "user": user}}
        if random.random() < 0.3:
            action = signed(key, random.choice(ACTIONS), nonce())
            request = {"type": "action", "payload": action}
        return {"method": "post", "id": number, "request": request}

    heard: list[str | bytes] = []
    with unharmed(venue) as stack:
        for seed in SEEDS:
            print("seed", seed)
            random, url = Random(seed), venue.url.replace("http", "ws") + "/ws"
            socket = stack.enter_context(closing(websocket.create_connection(url, 60)))
            drain(socket.recv, heard)
            with suppress(OSError, websocket.WebSocketException):
                for number in range(300):
                    socket.send(mutated(random, json.dumps(message(random, number))))
        eventually(lambda: len(heard) > 150 * len(SEEDS), 120)


def test_fix(venue: Venue) -> None:
    heard: list[str | bytes] = []
    with unharmed(venue) as stack:
        for seed in SEEDS:
            print("seed", seed)
            random = Random(seed)
            fix = Session(partial(Fix, venue, name=f"BOT{seed}"), venue.key(0)).fix
            stranger = Fix(venue)
            drain(partial(stack.enter_context(fix.socket).recv, 1 << 16), heard)
            with suppress(OSError):
                logon = stranger.logon(venue.key(0), "|20003=1-1").decode()
                stack.enter_context(stranger.socket).sendall(mutated(random, logon).encode())
            with suppress(OSError):
                for kind, body in random.choices(FIX, k=200):
                    fix.send(kind, mutated(random, body))
                fix.socket.sendall(mutated(random, fix.frame(*FIX[0]).decode()).encode())
        eventually(lambda: str(heard).count("8=FIX") > 20 * len(SEEDS), 120)
