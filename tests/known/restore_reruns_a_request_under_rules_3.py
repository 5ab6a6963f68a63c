"""Under rules 3 a request runs again after a restore, if its session's id is no time.

Trigger: back up, and place an order in a session with the id 7. Restore, and resend that request as a client that
has heard only of a block before the backup.
Right: it does not run. With CONTROL=1 the venue runs rules 4.
"""

from suspects_tools import *
from venue import *

SESSION = 7


def case(venue: Venue) -> str:
    market, trader = venue.market("BTC", 100), venue.trader(10_000)
    order = [place(1, False, 90, 1, market=market)]
    saved = backup(venue, venue.leader())
    Native(venue, trader.key, session=SESSION).request(order)
    need(trader.account()["open_orders"] == 1, "the order was not placed")
    restore(venue, saved)
    client = Native(venue, trader.key, session=SESSION, seen=1)
    # After a slow restore the mark is stale, and an order that ran again would only be rejected.
    venue.price("BTC", 100)
    client.request(order, resend=True)
    expect("the open orders", trader.account()["open_orders"], 0)
    return "the request did not run again"


run(case, replica_flags=("--rules", 4 if CONTROL else 3))
