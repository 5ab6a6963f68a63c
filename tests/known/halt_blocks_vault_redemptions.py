"""A halted market in which the example vault holds more than a speck keeps its holders in, if it has other large positions.

Trigger: a vault of 100,000 holds 100,000 of one market and 5,000 of another, which is halted. Its holder redeems a tenth.
Right: it is paid, since nearly all of the vault has a price. With CONTROL=1 there is no halt.
Shows: the mark price is stale, halted or jumping
"""

import json

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    for name in "XY":
        venue.market(name, 100, tick=0.01)
    manager, holder, house = (venue.trader(money) for money in (1_000, 100_100, 10**6))
    vault = Vault(manager, lock_up_ms=0)
    shares = vault.deposit(holder, 100_000)["shares"]
    for name, lots in (("X", 50), ("Y", 1000)):
        house.cli("order", "sell", lots, name, 100)
        vault.trade(name, (lots, 100))
        house.cli("order", "buy", 500, name, 99.9)
    if not CONTROL:
        venue.cli("admin", "halt", "X")
    text = json.dumps({"redeem": {"shares": shares // 10, "min_amount": 0}})
    if refused := holder.program("call", vault.id, "--example", "vault", text)["refused"]:
        raise Wrong(f"redeeming a tenth gets: {refused}")
    return "the holder was paid"


run(case)
