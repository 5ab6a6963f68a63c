"""A short loan whose pledge is less than a lot is not sold into bids 2% under the mark.

Trigger: 49,000 is lent on a tenth of a vault of 1,000,000, which is long three lots. They fall until the pledge is worth 46,000.
Right: enforcing recovers something. With CONTROL=1 the same position is 3,000 lots.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    size, price = (3_000, 900) if CONTROL else (3, 900_000)
    venue.market("X", price, tick=0.01)
    manager, borrower, supplier, house = (venue.trader(10**7) for _ in range(4))
    vault = Vault(manager, lock_up_ms=0)
    shares = vault.deposit(borrower, 100_000)["shares"]
    vault.deposit(manager, 900_000)
    house.cli("order", "sell", size, "X", price)
    vault.trade("X", (size, price))
    lender = Example(supplier, "lender", {"collateral": {"vault": vault.id}})
    lender.call(supplier, "supply", 100_000, amount=100_000 * UNIT)
    vault.call(borrower, "pledge", lender=lender.id, shares=shares)
    lender.call(borrower, "borrow", amount=49_000 * UNIT)
    mark = price * 4 // 5
    need(venue.move("X", mark), "the mark does not fall")
    house.cli("order", "buy", size, "X", mark * 981 / 1_000)
    if not (recovered := lender.call(supplier, "enforce", borrower=borrower.id)["money"]):
        raise Wrong("enforcing recovered nothing of 49,000")
    return f"enforcing recovered {recovered:,.0f}"


run(case)
