"""After a power loss on all five, four sound replicas wait for ever for the fifth.

Trigger: kill all five, and delete their files in /dev/shm as a reboot does. Start four of them.
Right: they take orders within 20 s, and have every acknowledged one. With CONTROL=1 all five start.
Shows: its disk is not proven to be current
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    trader = venue.trader(100_000)
    trader.cli("order", "buy", 1, "BTC", 90)
    venue.kill(*REPLICAS)
    for n in range(1, 6):
        reboot(venue, n)
    for n in range(1, 6 if CONTROL else 5):
        venue.start_replica(n)
    if not takes_orders(trader, "BTC", 80, 20):
        waits = what_each_awaits(venue, 4)
        raise Wrong(f"no order was taken in 20 s, with four sound replicas up: {waits}")
    expect("the acknowledged bid", dict(venue.book("BTC")[0]).get(90), 1)
    return "the venue resumed"


run(case)
