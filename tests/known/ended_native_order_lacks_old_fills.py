"""A native order that was replaced and has ended lacks its oldest fills in `origSz`, and the answer is a 206.

Trigger: a native bid of 10 trades 4, and the archives drop that. It is replaced with 6, and cancelled.
Right: its `origSz` is 10. With CONTROL=1 it is not cancelled.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    bot = venue.trader(10_000)
    bot.cli("order", "buy", 10, "BTC", 99, "--id", 7)
    venue.trader(10_000).cli("order", "sell", 4, "BTC", 99)
    noise = venue.trader(10_000)

    def has_aged() -> bool:
        churn(venue, noise, 40)
        return all(int(it.stem) // 2 > last for it in venue.dir.glob("data-?/archive/*.pages"))

    last = need(until(lambda: head(venue)), "no status")["id"]["number"]
    need(until(has_aged, 240), "the archives did not age")
    bot.cli("replace", 7, 6, 98)
    if not CONTROL:
        bot.cli("cancel", 7)

    def ask() -> Json:
        status, answer = venue.post("/info", {"type": "orderStatus", "user": bot.address, "oid": 7})
        return status in (200, 206) and answer

    order = need(until(ask, 60), "no answer")["order"]["order"]
    expect("its origSz", float(order["origSz"]), 10)
    return "its origSz has all its fills"


run(case, archive_mib=1)
