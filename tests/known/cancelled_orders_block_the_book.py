"""Orders whose cancel-all is done still show in the book, and keep another account's order from resting.

Trigger: an account rests 900,000 bids at 19, and cancels all. Once that is acknowledged, another offers at 18.
Right: the offer rests, and the book shows no bid. With CONTROL=1 there are 3,000 bids.
Shows: after the cancel-all was done
"""

import itertools

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 20)
    venue.cli("admin", "limits", "--open-orders", 1_000_000)
    maker, other = venue.trader(10_000_000), venue.trader(10_000)
    link, count, ids = Native(venue, maker.key), 3 if CONTROL else 900, itertools.count(1)

    def all_rest() -> bool:
        """Sends those that are missing, since a busy venue may refuse some."""
        missing = count - maker.account()["open_orders"] // 1_000
        bids = ([place(next(ids), False, 19, 1) for _ in range(1_000)] for _ in range(missing))
        link.pump(bids, 10)
        return bool(maker.account()["open_orders"] >= count * 1_000)

    need(until(all_rest, 240), "not all bids rest")
    offer = other.sign(batch(wire(0, False, 1, 18)))
    # The venue may still be too busy with the bids to take it.
    need(until(lambda: link.request([CANCEL_ALL])[0] == ANSWERED, 60), "no cancel-all was taken")
    shown = [(level["px"], level["sz"]) for level in venue.info("l2Book", coin="BTC")["levels"][0]]
    got = statuses(venue.post("/exchange", offer)[1])[0]
    if shown or "resting" not in got:
        raise Wrong(
            f"after the cancel-all was done the book showed the bids {shown}, and an offer at 18 got {got}"
        )
    return "the book was empty, and the offer rests"


run(case)
