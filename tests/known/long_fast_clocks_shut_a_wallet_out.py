"""A wallet that kept the venue's wrong time for longer than the error is shut out after the step back.

Trigger: the replicas and a bot are 20 s fast for 25 s, in which the bot sends an action every 100 ms or so, and then 130 at once.
The clocks are set, and the operator steps the venue back.
Right: the bot can cancel and order at once. With CONTROL=1 all clocks stay right.
Shows: Invalid nonce: too low
"""

import time
from collections.abc import Callable

from suspects_tools import *
from venue import *

FAST_MS = 0 if CONTROL else 20_000


def case(venue: Venue) -> str:
    market, bot = venue.market("ETH", 100), venue.trader(100_000)
    oid = bot.orders(wire(market, True, 1, 90))[0]["resting"]["oid"]
    ahead: Callable[[], float] = lambda: head(venue)["time"] - time.time() * 1000
    set_clocks(venue, FAST_MS)
    need(until(lambda: ahead() > FAST_MS - 2_000, 30), "the time does not follow the clocks")
    send: Callable[[int], tuple[int, Json]] = lambda nonce: venue.post(
        "/exchange", bot.sign({"type": "noop"}, nonce)
    )
    nonce: Callable[[], int]
    nonce, end = lambda: int(time.time() * 1000) + FAST_MS, time.monotonic() + 25
    while time.monotonic() < end:
        send(nonce())
    at_once(send, range(last := nonce(), last + 130))
    set_clocks(venue, 0)
    need(until(lambda: ahead() < 1_000, 30), "the time does not step back")
    answer = bot.act({"type": "cancel", "cancels": [{"a": market, "o": oid}]})
    need(not bot.info("openOrders"), f"the cancel got {answer}")
    # A nonce may by luck lie between two bands of forgotten ones, and it then runs.
    for count in range(1, 21):
        answer = bot.act(batch(wire(market, True, 1, 90)))
        if len(bot.info("openOrders")) < count:
            raise Wrong(f"with every clock right, order {count} got {answer}")
        time.sleep(0.3)
    return "the bot could cancel and order"


run(case, replica_flags=("--allow-faults",))
