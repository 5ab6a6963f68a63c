"""Under --local-accounts, a caller that comes through a tunnel reads an account without a token.

Trigger: forward a port to the gateway's, as `ssh -L` does, and ask for an account's value there.
Right: it is refused. With CONTROL=1 the gateway has its default flags.
Shows: the caller read a value of 1234
"""

import json
import urllib.error
import urllib.request

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    trader, tunnel = venue.trader(1_234), Relay(venue.base + 16)
    need(until(lambda: venue.post("/info", {"type": "meta"})[0] == 200, 60), "no gateway answers")
    body = json.dumps({"type": "clearinghouseState", "user": trader.address}).encode()
    url, headers = f"http://127.0.0.1:{tunnel.port}/info", {"Content-Type": "application/json"}
    try:
        state = json.load(DIRECT.open(urllib.request.Request(url, body, headers), timeout=30))
    except urllib.error.HTTPError as error:
        need(error.code in (401, 403), f"the gateway answered {error.code}")
        return "the caller is refused"
    raise Wrong(f"the caller read a value of {state['marginSummary']['accountValue']}")


run(case, gateway_flags=() if CONTROL else ("--local-accounts",))
