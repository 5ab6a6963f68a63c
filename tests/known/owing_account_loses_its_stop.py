"""An account that owes after a restore loses its stop, and keeps its position, if the book is wider than 0.1%.

Trigger: in the backup an account with 5,000 is long 1,000 BTC at 100. It closes and withdraws all.
After the restore it is long again, and owes. It lays a stop at 99.5. The mark falls to 99.4, and the best bid is 99.1.
Right: the stop closes the position, or stays until it can. With CONTROL=1 the bid is 99.35.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    market = venue.market("BTC", 100, tick=0.01)
    debtor, maker = venue.trader(5_000), venue.trader(1_000_000)
    trade("BTC", debtor, maker, 1_000, 100)
    saved = backup(venue, venue.leader())
    trade("BTC", maker, debtor, 1_000, 100)
    debtor.cli("withdraw", 5_000)
    restore_before_recorded(venue, saved, 2**63, abandoned=True)

    def is_restricted() -> bool:
        venue.offer_price("BTC", 100)
        return "owe" in str(debtor.act(batch(wire(market, True, 1, 99, "Ioc")))).lower()

    need(until(is_restricted, 60), "the account does not owe")
    debtor.orders(wire(market, False, 1_000, 98, reduce_only=True, trigger=(99.5, "sl", True)))
    need(debtor.cli("orders")[0], "the stop was not placed")
    maker.cli("order", "buy", 1_000, "BTC", 99.35 if CONTROL else 99.1)
    need(venue.move("BTC", 99.4), "the mark did not fall")
    if not until(lambda: not debtor.cli("orders")[0], 30):
        return "the stop stays"
    reasons = {it["reason"] for it in debtor.events("removed")}
    need(reasons <= {"margin_short"}, f"the stop went for another reason: {reasons}")
    expect("the position once its stop has gone", lots(debtor.account()), 0)
    return "the stop closed the position"


run(case)
