"""What a halted price paid a thin fund is held from its sales only: it also spares winners their deleveraging, and frees the fees.

Trigger: the fund is empty. 10,500 backs 100,000 of H and of F. H is halted at a wrong 103.75, and F falls in steps to 89.5, where the fund takes it
with 890 that is held. F falls 0.85 more, the operator withdraws the fees, and H opens at its old 100.
Right: the venue has no debt that its fees do not back. With CONTROL=1 H's price stays at 100 during the halt.
"""

import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    for name in "HF":
        venue.market(name, 100, tick=0.01)
    venue.market("G", 100, tick=0.01, taker_fee=0.005)
    pool, house, other = at_once(venue.trader, [10_500, 10**6, 10**6])
    trade("G", other, house, 2000, 100)
    for name in "HF":
        trade(name, pool, house, 1000, 100)
    venue.cli("admin", "halt", "H")
    creep = [100 if CONTROL else 100 + 0.75 * step for step in range(6)]
    for price in creep:
        venue.price("H", price)
    for step in range(1, 15):
        venue.price("F", 100 - 0.75 * step)
    need(until(lambda: not pool.position("F")), "F is not taken over")
    venue.price("F", 88.65)
    time.sleep(0.5)
    venue.cli("admin", "withdraw-fees", 1000, must=False)
    for price in reversed(creep):
        venue.price("H", price)
    venue.cli("admin", "open", "H")
    time.sleep(1)
    row = venue.cli("venue")[0]
    debt, fees = max(0, -money(row["insurance"])), money(row["fees"])
    line = f"the venue's debt is {debt:,.0f} beside fees of {fees:,.0f}, and the winner is short {-house.position('F'):g} of F"
    if debt > fees:
        raise Wrong(line)
    return line


run(case)
