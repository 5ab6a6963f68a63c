"""Once 128 suppliers have left the example lender while a loan is short, the next cannot `Withdraw`.

Trigger: a credit line is 20,000 short, and 128 small suppliers withdraw. Then a large one does.
Right: it is paid. With CONTROL=1 there are only 8 small ones.
"""

from venue import *


def case(venue):
    supplier, short = venue.trader(200_000), venue.trader(51_000)
    terms = {"credit": {"accounts": [short.id]}, "credit_limit": 50_000 * UNIT}
    pool = Example(supplier, "lender", terms)
    shares = pool.call(supplier, "supply", 100_000, amount=100_000 * UNIT)["shares"]
    small = at_once(venue.trader, [100] * (8 if CONTROL else 128))
    at_once(lambda each: pool.call(each, "supply", 1, amount=UNIT), small, threads=32)
    short.cli("viewer", "add", pool.id)
    pool.call(short, "borrow", amount=50_000 * UNIT)
    short.cli("withdraw", 71_000)
    at_once(lambda each: pool.call(each, "withdraw", shares=10**11), small, threads=32)
    try:
        pool.call(supplier, "withdraw", shares=shares // 10)
    except RuntimeError as error:
        if "too many have left" in str(error):
            raise Wrong(f"withdrawing a tenth gets: {error}") from error
        raise
    return "the supplier was paid"


check(case)
