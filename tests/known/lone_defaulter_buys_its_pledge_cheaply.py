"""A defaulter who bids alone buys its pledge's position nearly 5% under the mark, at the suppliers' cost.

Trigger: 49,000 is lent on a vault of 100,000 that is 2.9 times long. The mark gaps to 82, where the loan is short. The
supplier calls Enforce, and again once the mark is 80 and the only bid is the borrower's, 4.5% under it. Half an hour does as well as that fall.
Right: the borrower gains no more than 2% of what it buys. With CONTROL=1 another bids 0.3% under the mark.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("X", 100, tick=0.01)
    funds = (100, 10**6, 100_100, 10**7)
    manager, borrower, supplier, house = (venue.trader(money) for money in funds)
    vault = Vault(manager)
    shares = vault.deposit(borrower, 100_000)["shares"]
    house.cli("order", "sell", 2900, "X", 100)
    vault.trade("X", (2900, 100))
    lender = Example(manager, "lender", {"collateral": {"vault": vault.id}})
    lender.call(supplier, "supply", 100_000, amount=100_000 * UNIT)
    vault.call(borrower, "pledge", lender=lender.id, shares=shares)
    lender.call(borrower, "borrow", amount=49_000 * UNIT)
    need(venue.move("X", 82), "the mark does not fall")
    lender.call(supplier, "enforce", borrower=borrower.id)
    need(venue.move("X", 80), "the mark does not fall further")
    borrower.cli("order", "buy", 2900, "X", 76.4)
    if CONTROL:
        house.cli("order", "buy", 2900, "X", 79.75)
    for _ in range(8):
        lender.call(supplier, "enforce", must=False, borrower=borrower.id)
        if bought := borrower.position("X"):
            left = lender.balance(supplier)["money"]
            raise Wrong(f"it bought {bought:g} at 76.4, and the supplier's 100,000 is {left:,.0f}")
    return "the borrower bought nothing"


run(case)
