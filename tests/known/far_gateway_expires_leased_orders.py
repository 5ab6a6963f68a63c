"""A live maker's orders are rejected as expired, with no fault, if its lease is hardly longer than its gateway's round trip.

Trigger: a lease of 700 ms, at a gateway with a round trip of 650 ms to the replicas. The maker quotes without `expiresAfter`.
Right: the quotes run. One that was placed beforehand in another market shows that the lease never ended.
With CONTROL=1 the lease is 10 s.
"""

import contextlib
import json
import queue
import socket
import struct
import threading
import time
from collections.abc import Callable

from suspects_tools import *
from venue import *

ONE_WAY_SECONDS, LEASE_MS, QUOTES = 0.325, 10_000 if CONTROL else 700, 20
Line = queue.SimpleQueue[tuple[float, bytes] | None]


def start(work: Callable[..., None], *args: object) -> None:
    def quietly() -> None:
        with contextlib.suppress(OSError):
            work(*args)

    threading.Thread(target=quietly, daemon=True).start()


def move_away(venue: Venue) -> None:
    """Restarts the first gateway behind relays that delay its bytes to the replicas, and theirs to it."""
    delay = 0.0

    def read(source: socket.socket, line: Line) -> None:
        try:
            while data := source.recv(1 << 20):
                line.put((time.monotonic() + delay, data))
        finally:
            line.put(None)

    def write(line: Line, sink: socket.socket) -> None:
        while item := line.get():
            due, data = item
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)

    def accept(listener: socket.socket, target: int) -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", target))
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = Line()
                start(read, source, line)
                start(write, line, sink)

    text = venue.file.read_text()
    for port in range(venue.base + 1, venue.base + 6):
        text = text.replace(f':{port}"', f':{port + 5}"')
        start(accept, socket.create_server(("127.0.0.1", port + 5)), port)
    venue.kill("gateway-1")
    venue.start_gateway(1, venue.other_file("far", text))

    def answers() -> bool:
        with contextlib.suppress(OSError):
            return venue.post("/info", {"type": "meta"})[0] == 200
        return False

    need(until(answers, 60), "the far gateway does not answer")
    time.sleep(1)
    delay = ONE_WAY_SECONDS
    time.sleep(1)


class Bot(Socket):
    """A socket that posts actions, and never falls silent."""

    def __init__(self, venue: Venue) -> None:
        super().__init__(venue, "allMids")
        self.kind, self.sending = "post", threading.Lock()
        start(self.ping)

    def send(self, **message: object) -> None:
        text = json.dumps(message).encode().ljust(126)
        with self.sending:
            self.socket.sendall(struct.pack(">BBH4x", 0x81, 0xFE, len(text)) + text)

    def ping(self) -> None:
        while not self.closed:
            self.send(method="ping")
            time.sleep(0.1)

    def post(self, *bodies: Json) -> list[Json]:
        """Sends 20 a second, and gives their answers."""
        self.seen.clear()
        for body in bodies:
            self.send(method="post", id=body["nonce"], request={"type": "action", "payload": body})
            time.sleep(0.05)
        until(lambda: self.closed or len(self.seen) == len(bodies), 60)
        return [it["response"]["payload"] for it in self.seen]


def quote(market: int, price: int) -> dict[str, Json]:
    ladder = {"asset": market, "bids": [[str(price), "10"]], "asks": []}
    return {"type": "kestrelQuote", "quotes": [ladder]}


def case(venue: Venue) -> str:
    market, other = venue.market("ETH", 100), venue.market("SOL", 100)
    maker = venue.trader(1_000_000)
    move_away(venue)

    def attempt() -> list[Json]:
        """The quotes' answers, or none if a stall of the machine has really ended the lease."""
        bot = Bot(venue)
        with contextlib.suppress(OSError):
            lease = {"type": "kestrelCancelOnDisconnect", "withinMs": LEASE_MS, "assets": []}
            taken = bot.post(maker.sign(lease))
            if "'status': 'ok'" in str(taken):
                time.sleep(1.5)  # until renewals arrive steadily
                maker.act(quote(other, 99), 2)
                answers = bot.post(*(maker.sign(quote(market, 98 + n % 2)) for n in range(QUOTES)))
                rests = venue.cli("book", "SOL", "--gateway", 2)[0]["bids"]
                if rests and len(answers) == QUOTES and not bot.closed:
                    return answers
            bot.socket.shutdown(socket.SHUT_RDWR)
        return []

    if not (answers := until(attempt, 10)):
        return "the lease ran out at every attempt, which proves nothing"
    expired = sum("expired" in str(it) for it in answers)
    expect(f"of {QUOTES} quotes under a lease that never ran out, those that expired", expired, 0)
    need(all(it["status"] == "ok" for it in answers), f"a quote was refused: {answers}")
    return "all quotes ran"


run(case)
