"""An action that names no account, and stalls on its way to the leader across an activation, runs after an `err`.

Trigger: under rules 3, gateway 1 accepts a large batch without a token, and its link holds that back. The gateway pauses.
Rules 4 are activated, and gateway 2 answers the same body with `err`. Then gateway 1 goes on.
Right: no order rests. With CONTROL=1 gateway 1 is killed instead.
"""

import contextlib
import secrets
import signal
import socket
import threading

from suspects_tools import *
from venue import *

# Nothing else that the gateway sends here is so large.
LARGE_BYTES = 4_000
has_caught, is_released = threading.Event(), threading.Event()


class Snare(Relay):
    """Until it is released, drops all from the first large message that a connection carries to its target."""

    def copy(self, source: socket.socket, sink: socket.socket, inbound: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if inbound and len(data) > LARGE_BYTES and not is_released.is_set():
                    has_caught.set()
                    is_released.wait()
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    trader, text = venue.trader(1_000_000), venue.file.read_text()
    venue.kill(*REPLICAS, *GATEWAYS, how=signal.SIGTERM)
    venue.replica_flags = venue.replica_flags[2:]
    for n in range(1, 6):
        venue.start_replica(n)
        text = text.replace(f':{venue.base + n}"', f':{Snare(venue.base + n).port}"')
    venue.start_gateway(2)
    venue.wait_level()
    venue.start_gateway(1, venue.other_file("snared", text))

    def serves(gateway: int) -> bool:
        with contextlib.suppress(OSError):
            return bool(trader.act({"type": "noop"}, gateway)["status"] == "ok")
        return False

    need(until(lambda: serves(1) and serves(2), 60), "the gateways take no action")
    orders = ({**wire(0, True, 1, 99), "c": "0x" + secrets.token_hex(16)} for _ in range(400))
    body = trader.sign(batch(*orders))

    def post() -> None:
        with contextlib.suppress(OSError):
            venue.post("/exchange", body)

    threading.Thread(target=post, daemon=True).start()
    need(has_caught.wait(30), "the batch was not sent")
    freeze(venue, "gateway-1")
    activate = ("cluster", "activate", "--cluster", venue.file, "--gateway", 2)
    need(until(lambda: not venue.tool(*activate, must=False).returncode, 60), "no activation")

    def is_refused() -> bool:
        code, answer = venue.post("/exchange", body, 2)
        return code == 200 and answer["status"] == "err"

    need(until(is_refused, 60), "gateway 2 did not refuse it")
    if CONTROL:
        venue.kill("gateway-1")
    else:
        thaw(venue, "gateway-1")
    is_released.set()
    rested = until(lambda: trader.cli("account", "--gateway", 2)[0]["open_orders"])
    expect("the orders of a batch that was answered with err", rested, 0)
    return "the refused batch did not run"


run(case, replica_flags=("--rules", 3), gateway_flags=())
