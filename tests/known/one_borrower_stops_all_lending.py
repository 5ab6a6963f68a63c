"""One credit borrower and a crumb of a supplier stop all of a lender's loans, at no cost.

Trigger: in a pool of 200,000 a credit line draws 100 and keeps 70 of it, so 30 is in doubt. A friend who supplied 1 withdraws it.
Right: a sound borrower can still draw 1,000 of the 199,900 that lie idle. With CONTROL=1 the friend stays.
"""

import json
import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    supplier, friend, short, sound = at_once(venue.trader, [200_100, 100, 200, 100_000])
    terms = {"credit": {"accounts": [short.id, sound.id]}, "credit_limit": 50_000 * UNIT}
    pool = Example(supplier, "lender", terms)
    for each in (short, sound):
        each.cli("viewer", "add", pool.id)
    pool.call(supplier, "supply", 200_000, amount=200_000 * UNIT)
    shares = pool.call(friend, "supply", 1, amount=UNIT)["shares"]
    pool.call(short, "borrow", amount=100 * UNIT)
    short.cli("withdraw", f"{money(short.account()['equity']) - 70:.6f}")
    time.sleep(1.2)
    if not CONTROL:
        pool.call(friend, "withdraw", shares=shares)
    enforced = pool.call(supplier, "enforce", must=False, borrower=short.id)
    need(not enforced, "the short line could be enforced")
    text = json.dumps({"borrow": {"amount": 1_000 * UNIT}})
    if refused := sound.program("call", pool.id, "--example", "lender", text)["refused"]:
        raise Wrong(f"30 is in doubt, nobody can enforce it, and a sound borrower gets: {refused}")
    return "the sound borrower drew 1,000"


run(case)
