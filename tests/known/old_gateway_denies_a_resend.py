"""In a rolling upgrade from 0.4.0, an old gateway says that a resent action had no effect, although it ran.

Trigger: all nodes but one gateway are upgraded. An order with a `builder` runs through the new gateway, and is resent to the old.
Right: it gets its first answer. With CONTROL=1 both gateways are upgraded.
It needs the build of 0.4.0 that `scripts/upgrade/run build` makes, or one in KESTREL_0_4.
"""

import os
import signal
from pathlib import Path

from suspects_tools import *
from venue import *

OLD = os.environ.get("KESTREL_0_4", str(Path(__file__).parents[2] / "target/upgrade/5452e1cc"))


def case(venue: Venue) -> str:
    market, trader = venue.market("BTC", 100), venue.trader(1_000)
    venue.binary = KESTREL
    venue.kill(*REPLICAS, *GATEWAYS[: 1 + CONTROL], how=signal.SIGTERM)
    for n in range(1, 6):
        venue.start_replica(n)
    for n in range(1, 2 + CONTROL):
        venue.start_gateway(n)
    order = {"type": "order", "orders": [wire(market, True, 1, 99)], "grouping": "na"}
    body = trader.sign({**order, "builder": {"b": trader.address, "f": 1}})

    def status(gateway: int) -> Json:
        def ask() -> Json:
            code, answer = venue.post("/exchange", body, gateway)
            return code == 200 and answer["status"]

        return need(until(ask, 120), "a gateway does not answer")

    venue.tool("cluster", "wait", "--cluster", venue.file)
    need(status(1) == "ok", "the order did not run")
    expect("the status of the resend", status(2), "ok")
    return "the resend got its first answer"


if os.path.exists(OLD):
    run(case, binary=OLD)
print("There is no build of 0.4.0")
raise SystemExit(3)
