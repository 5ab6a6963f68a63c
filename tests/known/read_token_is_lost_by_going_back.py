"""A token that only reads is unknown to the gateways of 0.5.0, although rules 6 are not active.

Trigger: upgrade one gateway, make a read token through it, and use that at the other.
Right: it reads. With CONTROL=1 it is a trade token.
It needs the build of 0.5.0 that `scripts/upgrade/run build` makes, or one in KESTREL_0_5.
"""

import os
from pathlib import Path

from suspects_tools import *
from venue import *

OLD = os.environ.get("KESTREL_0_5", str(Path(__file__).parents[2] / "target/upgrade/943f646c"))


def case(venue: Venue) -> str:
    trader = venue.trader(1_000)
    venue.binary = KESTREL
    venue.kill("gateway-1")
    venue.start_gateway(1)
    line = ("token", "new", *["--trade"] * CONTROL, "--gateway", 1)
    token = need(until(lambda: trader.cli(*line, must=False), 120), "no token was made")[0]["token"]

    def read(gateway: int) -> int:
        body = {"type": "clearinghouseState", "user": trader.address}
        return venue.post(f"/t/{token}/info", body, gateway)[0]

    need(until(lambda: read(1) == 200, 120), "the new gateway does not take the token")
    if not until(lambda: read(2) == 200, 5):
        raise Wrong(f"the old gateway answers {read(2)}")
    return "the old gateway takes the token"


if os.path.exists(OLD):
    run(case, binary=OLD)
print("There is no build of 0.5.0")
raise SystemExit(3)
