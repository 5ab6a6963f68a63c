"""A mistyped price in one market, corrected at once, takes an exit from another market's book.

Trigger: an account is long H and F, and its exit in F rests 1.5% under the mark, within the backstop. H's price is mistyped as 10, a buyer of 1 meets the exit, and the price is corrected.
Right: the exit fills or waits. With CONTROL=1 it rests 1% under the mark.
"""

import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    for name in "FH":
        venue.market(name, 100, tick=0.01)
    owner, house, buyer = at_once(venue.trader, [100_000, 10**6, 10**6])
    trade("H", owner, house, 2_000, 100)
    trade("F", owner, house, 1_000, 100)
    owner.cli("order", "sell", 1_000, "F", 99 if CONTROL else 98.5, "--reduce-only")
    venue.price("H", 10)
    buyer.cli("order", "buy", 1, "F", 100, "--ioc", must=False)
    venue.price("H", 100)
    need(until(lambda: venue.trust("H") == "fresh"), "H is not fresh")
    time.sleep(0.5)
    line = f"asks {venue.book('F')[1]}, position {owner.position('F'):g}, removed {owner.events('removed')}"
    if not venue.book("F")[1]:
        raise Wrong(line)
    return line


run(case)
