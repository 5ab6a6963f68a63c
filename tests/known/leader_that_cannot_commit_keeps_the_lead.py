"""A leader that can commit nothing keeps the lead for good, though another replica could commit.

Trigger: replica 1 leads. The disks of 4 and 5 hang, and the link between 1 and 2 is cut. Replica 3 reaches 1 and 2.
Right: replica 3 takes over and orders are taken, as with CONTROL=1, where 4 and 5 are dead instead.
"""

import disk_tools
from relay_tools import Proxy, through
from venue import CONTROL, Wrong, time, until


def case(venue):
    venue.market("BTC", 100)
    trader, base = venue.trader(100_000), venue.base
    relays = Proxy(base + 6, base + 1), Proxy(base + 7, base + 2)
    for n, other in ((1, 2), (2, 1)):
        venue.kill(f"replica-{n}")
        venue.start_replica(n, file=through(venue, f"host-{n}", {base + other: base + 5 + other}))
        venue.wait_level()
    venue.lead(1)
    trader.cli("order", "buy", 1, "BTC", 90)
    for n in (4, 5):
        venue.kill(f"replica-{n}") if CONTROL else venue.sync_ms(n, disk_tools.STUCK)
    for relay in relays:
        relay.refusing = True
        relay.drop()
    time.sleep(4)
    if not until(lambda: trader.cli("cancel-all", "--timeout", 3, must=False), 25):
        raise Wrong(f"nothing ran for 29 s: {venue.said}; roles {venue.roles()}")
    return f"replica {venue.leader()} leads, and requests run"


disk_tools.check(case)
