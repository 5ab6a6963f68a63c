"""Makers with leases quote, move and die at random, through outages and hung gateways.

It judges as a client would: once a maker is gone and its time has passed, no taker can fill it.
`SEEDS=100` runs more rounds.
"""

import itertools
import json
import math
import os
import random
import re
import socket
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from typing import Any

import pytest
import websocket
from backup_lag import start_relay
from conftest import BINARY, Venue, eventually
from test_makers import ETH, REPLICAS, Maker, frozen
from trading import IOC, rest, status
from wire_client import ANSWERED, Client, varints

MAKERS, LIVE, TAKER = range(6), 6, 7
SHORT_MS, LONG_MS = 1_000, 60_000
PRICE, TICKS = 2_400, 240_000
FAULTS = [REPLICAS, ["gateway-1"], REPLICAS[:3], [*REPLICAS[2:], "gateway-2"], []]
CLOSED = OSError, websocket.WebSocketConnectionClosedException
IDS = itertools.count(1)


class Native:
    """It keeps its session, and resends what it has not seen answered."""

    def __init__(self, venue: Venue, number: int, within: int, links: ExitStack) -> None:
        self.gateways = tomllib.loads((venue.dir / "cluster.toml").read_text())["gateway"]
        self.key, self.links = tomllib.loads(venue.key(number).read_text()), links
        self.session, self.seq = time.time_ns() // 1_000_000 << 20, 0
        self.lease, self.unanswered = varints(19, 1, within, 0), dict[int, bytes]()
        self.connect(number % 2, renews=True)
        self.client.receive(ANSWERED)
        self.unanswered.clear()

    def connect(self, gateway: int, renews: bool) -> None:
        def log_on() -> Any:
            host, port = self.gateways[gateway]["address"].split(":")
            link = self.links.enter_context(socket.create_connection((host, int(port)), 30))
            with suppress(ConnectionError):
                secret = bytes.fromhex(self.key["secret"])
                return Client(link, self.key["account"], secret, self.session)

        self.client: Any = eventually(log_on)
        for seq, op in list(self.unanswered.items())[-3:]:
            self.write(varints(1, seq, True, 0, 1) + op)
        self.renew() if renews else self.quote()

    def send(self, op: bytes) -> None:
        self.seq += 1
        self.unanswered[self.seq] = op
        self.write(varints(1, self.seq, False, 0, 1) + op)

    def write(self, message: bytes) -> None:
        # A gateway that has fallen behind sends its clients away.
        with suppress(ConnectionError):
            self.client.send(message)

    def renew(self) -> None:
        self.send(self.lease)

    def quote(self) -> None:
        self.send(varints(0, next(IDS), ETH, 0, TICKS, 100, 0, 0, 0))

    def close(self) -> None:
        with suppress(OSError):
            self.client.link.shutdown(socket.SHUT_WR)


class Wallet:
    """It signs a lease for each socket, and quotes only once that is accepted."""

    maker: Maker

    def __init__(self, venue: Venue, number: int, within: int, links: ExitStack) -> None:
        self.venue, self.number, self.within, self.links = venue, number, within, links
        self.connect(number % 2, renews=True)

    def connect(self, gateway: int, renews: bool) -> None:
        def open_socket() -> Maker:
            return self.links.enter_context(closing(Maker(self.venue, gateway, self.number)))

        def is_accepted() -> bool:
            lease = self.maker.sign("kestrelCancelOnDisconnect", withinMs=self.within)
            with suppress(*CLOSED):
                if answer := self.maker.answer(lease):
                    return bool(answer.get("status") == "ok")
            self.maker = open_socket()
            return False

        self.maker = open_socket()
        eventually(is_accepted)

    def send(self, kind: str, **fields: Any) -> None:
        # The gateway closes a socket whose lease it cannot renew.
        with suppress(*CLOSED):
            self.maker.send(self.maker.sign(kind, **fields))

    def renew(self) -> None:
        self.send("kestrelCancelOnDisconnect", withinMs=self.within)

    def quote(self) -> None:
        self.send(
            "kestrelQuote", quotes=[{"asset": ETH, "bids": [[str(PRICE), "0.01"]], "asks": []}]
        )

    def close(self) -> None:
        self.maker.close()


def live_and_die(maker: Native | Wallet, within: int, rng: random.Random) -> None:
    for _ in range(rng.randrange(3, 16)):
        time.sleep(rng.uniform(0, 0.3))
        if rng.random() < 0.2:
            # A wallet's old lease rightly stands until its socket closes.
            if rng.random() < 0.5 or isinstance(maker, Wallet):
                maker.close()
            maker.connect(rng.randrange(2), renews=rng.random() < 0.3)
        for step in rng.choices([maker.quote, maker.renew], [3, 1], k=2):
            step()
    if within == LONG_MS or rng.random() < 0.5:
        maker.close()


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", len(FAULTS)))))
def test_no_quote_of_a_maker_that_is_gone_fills(venue: Venue, seed: int) -> None:
    venue.let_marks_last()
    rng, live, taker = random.Random(seed), venue.exchange(LIVE), venue.exchange(TAKER)
    with ExitStack() as links:
        withins = rng.choices([SHORT_MS, LONG_MS], k=len(MAKERS))
        kinds: list[type[Native | Wallet]] = [Native, Wallet]
        makers = [rng.choice(kinds)(venue, it, withins[it], links) for it in MAKERS]
        for maker in makers:
            maker.renew()
            maker.quote()
        with ThreadPoolExecutor(len(MAKERS)) as pool:
            rngs = [random.Random(rng.random()) for _ in MAKERS]
            lives = pool.map(live_and_die, makers, withins, rngs)
            eventually(lambda: venue.info(type="l2Book", coin="ETH")["levels"][0])
            time.sleep(rng.uniform(0, 1))
            with frozen(venue, *FAULTS[seed % len(FAULTS)]):
                time.sleep(rng.uniform(0.5, 2))
            list(lives)
        venue.let_pass(2 * SHORT_MS / 1_000)
        rest(live, "ETH", True, 0.01, [PRICE - 1])
        filled = status(taker.order("ETH", False, 5, PRICE - 1, IOC))["filled"]
        assert (filled["totalSz"], float(filled["avgPx"])) == ("0.01", PRICE - 1)


def repeat_a_ladder(maker: Maker) -> tuple[str, float]:
    """A letter for each answer (placed, kept, expired or other), and the longest wait for one."""

    def letter(answer: Any) -> str:
        marks = {"placed": "p", "'kept': 1": "k", "expired": "e"}
        return next((it for word, it in marks.items() if word in str(answer)), "o")

    def listen() -> list[tuple[str, float]]:
        return [(letter(it), time.monotonic()) for it in itertools.islice(maker.answers(), 80)]

    ladder = {"asset": ETH, "bids": [["2300", "0.01"]], "asks": []}
    lease = maker.sign("kestrelCancelOnDisconnect", withinMs=500)
    quotes, sent = [maker.sign("kestrelQuote", quotes=[ladder]) for _ in range(80)], []
    if maker.answer(lease).get("status") != "ok":
        return "", 0
    with ThreadPoolExecutor(1) as pool:
        listening = pool.submit(listen)
        for quote in quotes:
            sent.append(time.monotonic())
            maker.send(quote)
            time.sleep(0.05)
    heard = listening.result()
    # Renewals begin only with the lease's answer, so it has run out for the first quotes.
    began = min((at for it, at in heard if it in "pk"), default=math.inf)
    later = [
        (it, at - since) for (it, at), since in zip(heard, sent, strict=False) if since > began
    ]
    return "".join(it for it, _ in later), max((wait for _, wait in later), default=0)


def test_a_far_gateway_runs_orders_under_a_lease_that_is_shorter_than_its_round_trip(
    venue: Venue,
) -> None:
    venue.let_marks_last()
    text = (venue.dir / "cluster.toml").read_text()
    nodes, file = tomllib.loads(text), venue.dir / "far.toml"
    for address in (it["address"] for it in nodes["replica"]):
        text = text.replace(f'"{address}"', f'"127.0.0.1:{start_relay(address, 0.56, 1e9)}"')
    # It stands in for the second gateway, on the same ports of another address.
    for own in (nodes["gateway"][1][it] for it in ("address", "http")):
        text = text.replace(f'"{own}"', f'"{own.replace("127.0.0.1", "127.0.0.2")}"')
    file.write_text(text)
    far = replace(venue, urls=[venue.urls[1].replace("127.0.0.1", "127.0.0.2")])

    kept = 0

    def has_quoted_enough() -> bool:
        nonlocal kept
        with (
            suppress(*CLOSED, websocket.WebSocketBadStatusException),
            closing(Maker(far, wallet=LIVE)) as maker,
        ):
            told, slowest = repeat_a_ladder(maker)
            # A stall may really end the lease, or leave its gateway without word of it for 2 s.
            assert slowest > 0.9 or not re.search("[pk]e+k", told), told
            kept += len(re.findall("k(?=k)", told))
        return kept >= 20

    line = [BINARY, "gateway", "--id", "2", "--local-accounts", "--cluster", str(file)]
    with frozen(venue, "gateway-2"), subprocess.Popen(line) as gateway:
        try:
            eventually(has_quoted_enough, 180)
        finally:
            gateway.kill()


def test_a_woken_gateway_changes_no_quotes_of_a_maker_that_has_moved(venue: Venue) -> None:
    """The test holds the actions back, as a gateway that hangs would."""
    venue.run("cluster", "wait")
    bid = {"a": ETH, "b": True, "p": "2000", "s": "0.01", "r": False}
    with closing(Maker(venue, 1, wallet=3)) as old, closing(Maker(venue, wallet=3)) as new:
        old.do("kestrelCancelOnDisconnect", withinMs=60_000)
        held = [
            old.sign("kestrelQuote", quotes=[{"asset": ETH, "bids": [], "asks": []}]),
            old.sign("kestrelCancelAll"),
            old.sign("order", orders=[bid | {"t": {"limit": {"tif": "Gtc"}}}] * 999, grouping="na"),
        ]
        new.do("kestrelCancelOnDisconnect", withinMs=60_000)
        new.bid_in_both()
        quotes = new.orders()
        for action in held:
            assert old.answer(action) == {"status": "err", "response": "Action already expired."}
        new.do("noop")
        assert new.orders() == quotes
        new.do("kestrelCancelAll")
        assert new.orders() == []


TOO_DEEP = pytest.mark.xfail(reason="its pongs lie beyond what is read ahead", strict=False)


@pytest.mark.parametrize(
    ("end", "reads"),
    [("hangs", 5_000), ("closes", 5_000), ("", 5_000), pytest.param("", 12_000, marks=TOO_DEEP)],
)
def test_a_backlog_keeps_only_a_live_makers_quotes(venue: Venue, end: str, reads: int) -> None:
    """A socket has 16 reads under way, and each takes a block. So these last for half a minute."""
    venue.let_marks_last()
    with closing(Maker(venue)) as maker, closing(Maker(venue, wallet=TAKER)) as other:
        maker.lease(withinMs={"hangs": 2_000, "closes": 60_000, "": 10_000}[end])
        maker.bid(ETH, (str(PRICE), "0.01"))
        is_over, is_alive = threading.Event(), not end

        def fill_every_block() -> None:
            while not is_over.wait(0.01):
                other.send(other.sign("kestrelCancelAll"))

        def answer_pings() -> None:
            while is_alive and not is_over.is_set():
                maker.socket.recv_data(control_frame=True)

        with ThreadPoolExecutor() as pool:
            jobs = [pool.submit(fill_every_block), pool.submit(answer_pings)]
            try:
                for number in range(reads):
                    user, oid = maker.wallet.address, f"0x{number:032x}"
                    read = {"type": "orderStatus", "user": user, "oid": oid}
                    request = {"type": "info", "payload": read}
                    post = {"method": "post", "id": number, "request": request}
                    maker.socket.send(json.dumps(post))
                if end == "closes":
                    maker.socket.send_close()
                time.sleep(12)
            finally:
                is_over.set()
        for job in jobs:
            job.result()
        venue.let_pass(0.2)
        assert maker.coins() == ["ETH"] * is_alive
