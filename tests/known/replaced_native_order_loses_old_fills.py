"""Over HTTP, an order with a native id lacks the fills that it had before a replace, once the archive has dropped them.

Trigger: a native bid of 10 trades 4, and is replaced at another price. Others' traffic then ages the archive out.
Right: its `origSz` is still 10. With CONTROL=1 it is not replaced.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    bot = venue.trader(10_000)
    bot.cli("order", "buy", 10, "BTC", 99, "--id", 7)
    venue.trader(10_000).cli("order", "sell", 4, "BTC", 99)
    if not CONTROL:
        bot.cli("replace", 7, 6, 98)
    age_out(venue, bot)

    def ask(kind: str) -> tuple[int, Json]:
        return venue.post("/info", {"type": kind, "user": bot.address})

    need(until(lambda: ask("historicalOrders")[0] == 206), "the archives still have the order")
    status, orders = ask("openOrders")
    need(status in (200, 206), f"the read got {status}")
    expect("its origSz", float(orders[0]["origSz"]), 10)
    return "it kept its size"


run(case, archive_mib=2)
