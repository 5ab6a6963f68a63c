"""After the operator steps the venue's time back, a bot that polls its fills from the greatest time it has seen gets some again.

Trigger: a trade, a step back by ten minutes, and a second trade. The bot polls again and again, each time from one past the greatest time.
Right: it gets each fill once. With CONTROL=1 the clocks are left alone.
Shows: of two fills, the poller got
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("ETH", 100)
    maker, taker = venue.trader(100_000), venue.trader(100_000)
    seen: list[int]
    start, seen = 0, []

    def poll() -> None:
        nonlocal start
        fills = maker.info("userFillsByTime", startTime=start)
        seen.extend(fill["tid"] for fill in fills)
        start = max([start, *(fill["time"] + 1 for fill in fills)])

    trade("ETH", maker, taker, 1, 100)
    need(until(lambda: poll() or seen), "the first fill does not show")  # type: ignore[func-returns-value]
    if not CONTROL:
        set_clocks(venue, -600_000)
        need(until(lambda: head(venue)["time"] < start, 30), "the time does not step back")
    need(
        until(lambda: (venue.offer_price("ETH", 100), venue.trust("ETH"))[1] == "fresh"),  # type: ignore[func-returns-value]
        "no fresh mark",
    )
    trade("ETH", maker, taker, 1, 100)
    until(lambda: poll() or len(seen) > 1)  # type: ignore[func-returns-value]
    until(lambda: poll() or len(seen) > 2, 5)  # type: ignore[func-returns-value]
    if len(seen) != 2 or len(set(seen)) != 2:
        raise Wrong(f"of two fills, the poller got {seen}")
    return "the poller got each fill once"


run(case, replica_flags=("--allow-faults",))
