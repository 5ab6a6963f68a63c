"""An action that a customer signs for a drill is valid on the live venue.

Trigger: restore a drill from the continuous backup. A wallet buys there, and that body is posted to the live venue,
whose gateways have `--local-accounts`.
Right: the live venue refuses it. With CONTROL=1 the wallet is one that only the drill knows, as the manual advises.
"""

import contextlib
import re
import tempfile
import time
from datetime import UTC, datetime

from suspects_tools import *
from venue import *


def send(venue: Venue, body: Json) -> Json:
    """Posts an action until the gateway is ready to answer it."""

    def answer() -> Json:
        with contextlib.suppress(OSError):
            status, said = venue.post("/exchange", body)
            return said if status == 200 else None
        return None

    return need(until(answer, 60), "the action got no answer")


class Drill(Venue):
    """A cluster of its own, whose replicas have yet to be restored."""

    def found(self) -> None:
        self.base, self.guard = claim_ports()
        self.file = self.dir / "cluster.toml"
        hosts = ("--replicas", ",".join(["127.0.0.1"] * 5), "--gateways", "127.0.0.1,127.0.0.1")
        self.tool("init", self.dir, *hosts)

        def moved(port: re.Match[str]) -> str:
            return f':{self.base + (0, 10, 15)[int(port[1]) - 1] + int(port[2])}"'

        self.file.write_text(re.sub(r':7([123])0(\d)"', moved, self.file.read_text()))
        self.witnesses.update(witnesses(self.dir))


def case(live: Venue) -> str:
    live.market("BTC", 100)
    customer = live.trader(10_000)
    live.trader(10_000).cli("order", "sell", 50, "BTC", 104)
    moment = datetime.fromtimestamp(time.time() + 2, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    with Drill() as drill:

        def shipped() -> list[str]:
            said = live.tool("verify", store, must=False).stderr
            return [it for it in re.findall(r"as of (\S+Z)", said) if it > moment]

        source = ("--from", store, "--at", need(until(shipped, 120), "the backup lags")[0])

        def restore_one(n: int) -> None:
            target = ("--cluster", drill.file, "--id", n, "--data", drill.data(n))
            drill.tool("restore", "--drill", *target, *source)

        at_once(restore_one, range(1, 6))
        drill.start_all()
        need(until(lambda: drill.cli("venue", must=False), 60), "the drill does not answer")
        trader = drill.trader(10_000) if CONTROL else customer
        body = trader.sign(batch(wire(0, True, 50, 104)))
        need("filled" in str(send(drill, body)), "the drill refused it")
    send(live, body)
    expect("the customer's position on the live venue", lots(customer.account()), 0)
    need(live.book("BTC")[1] == [(104, 50)], "the live offer has gone")
    return "the live venue refused it"


with tempfile.TemporaryDirectory(prefix="kestrel-place-") as store:
    run(case, replica_flags=("--backup-to", store))
