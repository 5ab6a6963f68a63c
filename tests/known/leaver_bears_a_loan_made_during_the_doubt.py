"""A supplier who left while a credit line was short loses all that it had to come, to a loan that is made afterwards.

Trigger: two suppliers of 100,000, and a credit line of 50,000 that is 20,000 short. One supplier leaves with 90,000.
Another borrower then draws 40,000 and runs off with it, and the first repays in full.
Right: the leaver bears that loss by at most its 10,000 of the pool's 110,000, and keeps 6,363. With CONTROL=1 the
first line is repaid before the new loan.
"""

from venue import *


def case(venue):
    leaver, stayer = venue.trader(200_000), venue.trader(200_000)
    short, runner = venue.trader(51_000), venue.trader(41_000)
    terms = {"credit": {"accounts": [short.id, runner.id]}, "credit_limit": 50_000 * UNIT}
    pool = Example(stayer, "lender", terms)
    shares = pool.call(leaver, "supply", 100_000, amount=100_000 * UNIT)["shares"]
    pool.call(stayer, "supply", 100_000, amount=100_000 * UNIT)

    def borrow(borrower, money, taken_away):
        borrower.cli("viewer", "add", pool.id)
        pool.call(borrower, "borrow", amount=money * UNIT)
        borrower.cli("withdraw", taken_away)

    def repay():
        venue.cli("admin", "deposit", short.id, 60_000)
        receipt = short.program("call", pool.id, "--example", "lender", "repay", "--spend", 51_000)
        if receipt["refused"]:
            raise RuntimeError(receipt["refused"])

    borrow(short, 50_000, 71_000)
    paid = pool.call(leaver, "withdraw", shares=shares)["money"]
    if CONTROL:
        repay()
    borrow(runner, 40_000, 80_990)
    pool.call(stayer, "balance", account=stayer.id)
    if not CONTROL:
        repay()
    kept = pool.call(leaver, "balance", account=leaver.id)["money"]
    line = f"it left with {paid:,.0f}, and has {kept:,.0f} once the short line is repaid"
    if kept < 6_300:
        raise Wrong(line)
    return line


check(case)
