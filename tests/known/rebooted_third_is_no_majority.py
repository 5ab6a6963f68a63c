"""Three sound replicas refuse orders, if the host of one of them has rebooted.

Trigger: two replicas are down. A third is killed, loses its file in /dev/shm as at a reboot, and starts on its whole disk.
Right: the three take orders within 20 s. With CONTROL=1 the third restarts without a reboot.
Shows: its disk is not proven to be current
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    trader = venue.trader(100_000)
    venue.kill(*names((4, 5)))
    need(takes_orders(trader, "BTC", 90, 20), "three replicas take no orders")
    venue.kill("replica-3")
    if not CONTROL:
        reboot(venue, 3)
    venue.start_replica(3)
    if not takes_orders(trader, "BTC", 80, 20):
        waits = what_each_awaits(venue, 3)
        raise Wrong(f"no order was taken in 20 s, with three sound replicas up: {waits}")
    return "the three take orders"


run(case)
