"""Over 51,000 orders through the mark that can add no depth hide the depth behind them from funding.

Trigger: a deep bid stands 2% over the mark. Ahead of it rest 52,000 bids of a maker whose protection pulls all after one fill.
Right: the long pays funding. With CONTROL=1 there are 2,000 of those.
"""

import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    long, short, bidder, maker = (venue.trader(10**7) for _ in range(4))
    trade("BTC", long, short, 10_000, 100)
    maker.cli("protect", "BTC", "--size", 1, "--window-ms", 1_000)
    count, link = 2 if CONTROL else 52, Native(venue, maker.key)
    link.pump(
        ([place(1 + 1_000 * n + at, False, 103, 1) for at in range(1_000)] for n in range(count)),
        10,
    )
    need(maker.account()["open_orders"] == count * 1_000, "not all bids rest")
    bidder.cli("order", "buy", 1_000, "BTC", 102)
    venue.cli("admin", "limits", "--funding-interval-ms", 1_000)
    time.sleep(3)
    before = money(long.account()["equity"])
    if not (paid := until(lambda: before - money(long.account()["equity"]), 5)):
        raise Wrong("the long paid nothing in five fundings, with 102,000 bid 2% over the mark")
    return f"the long paid {paid:,.0f}"


run(case)
