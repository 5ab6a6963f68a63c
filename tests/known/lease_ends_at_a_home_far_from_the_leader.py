"""A leased client leaves a sound gateway for a home whose requests reach the leader late, and has its quotes pulled.

Trigger: what an account's home gateway sends to the leader comes 2.2 s late. Its other links are sound, so it reads and logs on
at once. `kestrel cancel-on-disconnect` arms for 2 s at the other gateway, and can reach home from then on.
Right: the quote stays. With CONTROL=1 the slow link is a follower's. SLOW and WITHIN_MS set other delays and leases.
"""

import contextlib
import os
import queue
import socket
import threading
import time

from suspects_tools import *
from venue import *

SLOW = float(os.environ.get("SLOW", 2.2))
WITHIN_MS = int(os.environ.get("WITHIN_MS", 2000))


class SlowLink:
    """A forwarder that holds what is sent to its target for `delay` seconds."""

    delay = 0.0

    def __init__(self, target: int) -> None:
        self.target, self.server = target, socket.create_server(("127.0.0.1", target + 490))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        with contextlib.suppress(OSError):
            self.accept_all()

    def accept_all(self) -> None:
        while True:
            near, far = (
                self.server.accept()[0],
                socket.create_connection(("127.0.0.1", self.target)),
            )
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                held = queue.Queue[tuple[float, bytes]]()
                threading.Thread(
                    target=self.take, args=(source, held, source is near), daemon=True
                ).start()
                threading.Thread(target=self.give, args=(sink, held), daemon=True).start()

    def take(
        self, source: socket.socket, held: queue.Queue[tuple[float, bytes]], is_slow: bool
    ) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                held.put((time.monotonic() + self.delay * is_slow, data))
        held.put((0, b""))

    def give(self, sink: socket.socket, held: queue.Queue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while (item := held.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)


def case(venue: Venue) -> str:
    venue.market("ETH", 100)
    trader = venue.trader(10_000)
    home = trader.id % 2 + 1
    away, text = 3 - home, venue.file.read_text()
    leader = venue.leader()
    link = SlowLink(venue.base + (leader % 5 + 1 if CONTROL else leader))
    text = text.replace(f':{link.target}"', f':{link.target + 490}"')
    venue.kill(f"gateway-{home}")
    venue.start_gateway(home, venue.other_file("slow", text))
    need(until(lambda: venue.cli("venue", "--gateway", home, must=False)), "home is not back")
    time.sleep(1)
    while link.delay < SLOW:
        link.delay = min(SLOW, link.delay + 0.1)
        time.sleep(0.1)
    door = Relay(venue.base + 10 + home)
    door.is_cut = True
    text = venue.file.read_text().replace(f':{door.target}"', f':{door.port}"')
    trader.cli("order", "buy", 1, "ETH", 99, "--post-only", "--gateway", away)
    flags = ("--cluster", venue.other_file("client", text), "--key", trader.key)
    venue.spawn("guard", "cancel-on-disconnect", "--within-ms", WITHIN_MS, *flags)
    need(until(lambda: "armed" in (venue.dir / "guard.log").read_text()), "no lease")

    def is_gone() -> bool:
        return not venue.cli("book", "ETH", "--gateway", away)[0]["bids"]

    if until(is_gone, 4):
        return "the race was lost: this machine is too slow for the lease even away from home"
    door.is_cut, start = False, time.monotonic()
    if until(is_gone, 15):
        took = time.monotonic() - start
        why = [it["reason"] for it in trader.events("removed", "--after", 0, "--gateway", away)]
        need(venue.processes["guard"].poll() is None, "the guard has ended")
        raise Wrong(f"{took:.1f} s after home came within reach, the quote was pulled: {why}")
    return "the quote stayed" + ", under a new leader" * (venue.leader() != leader)


check(case)
