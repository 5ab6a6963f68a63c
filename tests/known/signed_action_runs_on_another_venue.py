"""An action that names no account runs on every venue that trusts its sender with all accounts.

Trigger: one wallet has an account on two venues whose gateways have `--local-accounts`. It buys on the first, and a program
on the same machine posts that body to the second.
Right: the second refuses it. With CONTROL=1 the body comes to the second through a proxy, as a stranger's would.
Shows: the position on the second venue
"""

import json
import urllib.request

from suspects_tools import *
from venue import *


def case(staging: Venue) -> str:
    with Venue() as real:
        real.witnesses.update(witnesses(real.dir))
        for venue in (staging, real):
            venue.market("BTC", 100)
        trader, key = staging.trader(10_000), real.dir / "same.key"
        owner = ("--owner", trader.address, "--deposit", 10_000)
        real.cli("admin", "open-account", "--new-key", key, *owner)
        real.trader(10_000).cli("order", "sell", 50, "BTC", 104)
        body = trader.sign(batch(wire(0, True, 50, 104)))
        need(
            staging.post_until_served("/exchange", body)[1]["status"] == "ok",
            "the first venue refused it",
        )
        url, headers = f"http://127.0.0.1:{real.base + 16}/exchange", {"via": "1.1 proxy"}
        request = urllib.request.Request(url, json.dumps(body).encode(), headers if CONTROL else {})
        DIRECT.open(request, timeout=30).read()
        expect("the position on the second venue", lots(real.cli("account", "--key", key)[0]), 0)
        return "the second venue refused it"


run(case)
