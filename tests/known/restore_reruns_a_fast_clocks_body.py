"""After a restore without an abandoned folder, a body from a fast clock that the records had yet to tell of runs again.

Trigger: back up, and place an order whose nonce lies an hour ahead. Lose every folder before that has reached a store,
and restore. Send the body again an hour later.
Right: it does not run. With CONTROL=1 restore is given --abandoned.
Shows: the open orders: expected 0, got 1
"""

import time

from suspects_tools import *
from venue import *

HOUR_MS = 3_600_000


def case(venue: Venue) -> str:
    market, trader = venue.market("BTC", 100), venue.trader(10_000)
    saved = backup(venue, venue.leader())
    block = need(head(venue), "no block")["id"]["number"]
    nonce = int(time.time() * 1000) + HOUR_MS
    body = trader.sign(batch(wire(market, True, 1, 90)), nonce)
    venue.post_until_served("/exchange", body)
    need(trader.account()["open_orders"] == 1, "the order was not placed")
    restore_before_recorded(venue, saved, block, abandoned=CONTROL)
    need(trader.account()["open_orders"] == 0, "the backup holds the order")

    venue.kill(*venue.processes)
    for n in range(1, 6):
        venue.start_replica(n, env=wrong_clock("+1h"))
    gateway = ("gateway", "--cluster", venue.file, "--id", 1, *venue.gateway_flags)
    venue.spawn("gateway-1", *gateway, env=wrong_clock("+1h"))
    need(until(lambda: (head(venue) or {}).get("time", 0) > nonce, 90), "no hour has passed")
    need(until(lambda: venue.post("/exchange", body)[0] == 200, 60), "the body gets no answer")
    expect("the open orders", trader.account()["open_orders"], 0)
    return "the body did not run again"


run(case)
