"""The console of a gateway that takes only its share of the feed lists only its own clients' receipts.

Trigger: gateways take shares, as three or more busy ones do. A client of gateway 2 deploys a program.
Right: gateway 1's console lists that receipt too. With CONTROL=1 they take the whole feed.
"""

import json
import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    def receipts(gateway: int) -> list[int]:
        url = f"http://127.0.0.1:{venue.base + 15 + gateway}/console/overview"
        return [it["call"] for it in json.load(DIRECT.open(url, timeout=30))["receipts"]]

    trader = venue.trader(10_000)
    time.sleep(5)
    (code := venue.dir / "empty.wasm").write_bytes(module(b""))
    call = trader.program("deploy", "--code", code, "--gateway", 2)["call"]
    need(until(lambda: call in receipts(2)), "its own gateway does not list it")
    if not until(lambda: call in receipts(1), 5):
        raise Wrong(f"gateway 1 lists the calls {receipts(1)}, and not {call}")
    return "both list it"


run(case, gateway_flags=() if CONTROL else ("--share-from-kib", 0))
