"""After a restore under rules 3, a native request that ran in the abandoned history runs again.

Trigger: on a venue that has not activated rules 4, back up, and place an order. Restore, and resend that request.
Right: it is refused, or gets its first answer. With CONTROL=1 the backup holds the order.
"""

from suspects_tools import *
from venue import *


class EarlierRules(Venue):
    def start_replica(self, n, *flags, **options):
        super().start_replica(n, *flags, "--rules", 3, **options)


def case(venue):
    venue.cli("admin", "list", "BTC", "--lot-decimals", 0, "--tick", 1, "--mark", 100)
    venue.cli("admin", "limits", "--price-age-ms", 3_600_000)
    trader, order = venue.trader(10_000), [place(77, False, 90, 1)]
    saved = None if CONTROL else backup(venue, venue.leader())
    link = Native(venue, trader.key)
    first = link.request(order)
    link.close()
    need(trader.account()["open_orders"] == 1, "the order does not rest")
    restore(venue, saved or backup(venue, venue.leader()))
    before = trader.account()["open_orders"]
    again = Native(venue, trader.key, session=link.session).request(order, seq=1, resend=True)
    if until(lambda: trader.account()["open_orders"] > before, 2):
        raise Wrong(f"the request was answered {first.hex()}, and ran again as {again.hex()}")
    return "the request did not run again"


base.Venue = EarlierRules
run(case)
