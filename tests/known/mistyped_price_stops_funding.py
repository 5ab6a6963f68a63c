"""A mistyped price in one market, corrected at once, stops another market's funding for ten minutes.

Trigger: a maker is long H, and has 1,000 bids in F, 2% over the mark. H's price is mistyped as 10, and corrected 0.4 s later.
Right: F's longs go on paying. With CONTROL=1 the price is typed rightly.
"""

import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    for name in "FH":
        venue.market(name, 100, tick=0.01)
    maker, house, long = at_once(venue.trader, [100_000, 10**6, 10**6])
    trade("H", maker, house, 2_000, 100)
    trade("F", long, house, 1_000, 100)
    for _ in range(2):
        maker.orders(*[wire(0, True, 5, 102)] * 500)
    venue.cli("admin", "limits", "--funding-interval-ms", 1000)

    def paid() -> float:
        before = money(long.account()["equity"])
        time.sleep(3)
        return before - money(long.account()["equity"])

    before = need(paid(), "no funding is paid")
    venue.price("H", 100 if CONTROL else 10)
    time.sleep(0.4)
    venue.price("H", 100)
    time.sleep(2.5)
    need(
        venue.trust("H") == "fresh" and venue.book("F")[0] == [(10_200, 5_000)], "the book changed"
    )
    after = paid()
    line = f"in 3 s the long paid {before:,.0f} before, and {after:,.0f} after, with the same book"
    if after == 0:
        raise Wrong(line)
    return line


run(case)
