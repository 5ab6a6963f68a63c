"""Old quotes in two markets whose backstop is under 1% hand a friend the money that a halt holds back.

Trigger: 100,000 backs a long of 300,000 in H, and bids for 1,850,000 of F and 1,400,000 of G, whose backstop is 0.25%. H is halted. A friend fills
both bids, and the maker then closes both to it 1% under the mark. H opens at the worst price that the halt allowed for, 25% lower.
Right: the fund loses nothing. With CONTROL=1 the maker closes F before G is filled.
"""

import time

from suspects_tools import *
from venue import *

BIDS = {"F": 18_500, "G": 14_000}


def case(venue: Venue) -> str:
    venue.market("H", 100, tick=0.01)
    maker, friend, house = at_once(venue.trader, [100_000, 10**6, 10**6])
    venue.cli("admin", "insure", 500_000)
    trade("H", maker, house, 3_000, 100)
    for name, size in BIDS.items():
        venue.market(name, 100, tick=0.01, leverage_max=50, maintenance=0.01, backstop=0.0025)
        maker.cli("leverage", name, 50)
        maker.cli("order", "buy", size, name, 100)
    venue.cli("admin", "halt", "H")
    for together in ("F", "G") if CONTROL else ("FG",):
        for name in together:
            friend.cli("order", "sell", BIDS[name], name, 100, "--ioc", must=False)
        for name in together:
            friend.cli("order", "buy", BIDS[name], name, 99)
            maker.cli("order", "sell", BIDS[name], name, 99, "--ioc", "--reduce-only", must=False)
    gained = money(friend.account()["equity"]) - 10**6
    venue.price("H", 75)
    venue.cli("admin", "open", "H")
    need(until(lambda: venue.trust("H") == "fresh"), "H is not fresh")
    time.sleep(1)
    fund = money(venue.cli("venue")[0]["insurance"]) - 500_000
    line = f"the friend gains {gained:,.0f} during the halt, and the fund {fund:,.0f} after it"
    if fund < 0:
        raise Wrong(line)
    return line


run(case)
