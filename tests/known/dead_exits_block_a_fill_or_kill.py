"""The exits of tiny positions keep a fill-or-kill order from the bids behind them.

Trigger: 210 accounts are short one lot, and each rests 256 reduce-only bids ahead of a deep one.
Right: a fill-or-kill sale of 5,000 lots fills. With CONTROL=1 each rests one.
Shows: would have to meet too many resting orders
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    house, seller = venue.trader(10**7), venue.trader(10**6)
    house.cli("order", "buy", 6_000, "BTC", 100)

    def rest_exits(short: Trader) -> tuple[Native, list[bytes]]:
        link, count = Native(venue, short.key), 1 if CONTROL else 256
        link.run([place(1, True, 100, 1, tif=1)])
        return link, [place(2 + n, False, 101, 1, reduce_only=True) for n in range(count)]

    shorts = at_once(rest_exits, at_once(venue.trader, [100] * 210))
    at_once(lambda it: it[0].run(it[1]), shorts)
    need(venue.book("BTC")[0][0] == (101, sum(len(it[1]) for it in shorts)), "not all exits rest")
    seller.cli("order", "sell", 5_000, "BTC", 100, "--fok", must=False)
    if (said := venue.said) and not lots(seller.account()):
        raise Wrong(f"a sale into 5,790 lots of bids got: {said}")
    need(lots(seller.account()) == -5_000, "the sale neither filled nor was refused")
    return "the sale filled"


run(case)
