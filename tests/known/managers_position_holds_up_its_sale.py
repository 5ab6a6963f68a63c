"""A borrower who manages the vault keeps its pledge from being sold, with a position that has no bid.

Trigger: 49,000 is lent on half of a vault of 200,000, which is long 400,000 of X and 50,000 of Y. X falls until the loan is
short, with deep bids there and none in Y. Right: enforcing recovers something. With CONTROL=1 Y has bids too.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    for name in "XY":
        venue.market(name, 100, tick=0.01)
    manager, holder, supplier, house = (venue.trader(10**7) for _ in range(4))
    vault = Vault(manager, lock_up_ms=0)
    shares = vault.deposit(manager, 100_000)["shares"]
    vault.deposit(holder, 100_000)
    for name, lots in (("X", 4000), ("Y", 500)):
        house.cli("order", "sell", lots, name, 100)
        vault.trade(name, (lots, 100))
    lender = Example(supplier, "lender", {"collateral": {"vault": vault.id}})
    lender.call(supplier, "supply", 100_000, amount=100_000 * UNIT)
    vault.call(manager, "pledge", lender=lender.id, shares=shares)
    lender.call(manager, "borrow", amount=49_000 * UNIT)
    need(venue.move("X", 76), "the mark does not fall")
    house.cli("order", "buy", 40_000, "X", 76)
    if CONTROL:
        house.cli("order", "buy", 500, "Y", 100)
    if not (recovered := lender.call(supplier, "enforce", borrower=manager.id)["money"]):
        raise Wrong("enforcing recovered nothing of 49,000")
    return f"enforcing recovered {recovered:,.0f}"


run(case)
