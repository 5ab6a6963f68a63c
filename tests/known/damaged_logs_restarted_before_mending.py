"""Three damaged logs no longer mend each other once each replica has been started alone and stopped.

Trigger: kill all five. Flip one bit, each in another batch, after the checkpoint in three logs. Start and kill each
of the three in turn. Start all five.
Right: orders are taken within 20 s, and none is lost, as with CONTROL=1, where all five start at once.
"""

from suspects_tools import *
from venue import *


def newest_segment(venue, n):
    return max((venue.data(n) / "log").glob("*.seg"))


def case(venue):
    venue.market("BTC", 100)
    trader = venue.trader(100_000)
    need(
        until(lambda: all(row["checkpoint"] for row in venue.replicas().values()), 30),
        "no checkpoint",
    )
    segments = {n: newest_segment(venue, n) for n in (1, 2, 3)}
    places = {}
    for n in segments:
        places[n] = segments[n].stat().st_size + 40
        for _ in range(2):
            trader.cli("order", "buy", 1, "BTC", 90)
    venue.kill(*REPLICAS)
    for n in (1, 2, 3):
        data = bytearray(segments[n].read_bytes())
        data[places[n]] ^= 1
        segments[n].write_bytes(data)
        if not CONTROL:
            venue.start_replica(n)
            need(until(lambda n=n: newest_segment(venue, n) > segments[n], 30), "no start")
            time.sleep(1)
            venue.kill(f"replica-{n}")
    for n in range(1, 6):
        venue.start_replica(n)
    if not takes_orders(trader, "BTC", 80, 20):
        waits = {n: row["waiting_for"] or row["role"] for n, row in venue.replicas().items()}
        raise Wrong(f"no order was taken in 20 s, with all five up: {waits}")
    expect("the acknowledged bids", dict(venue.book("BTC")[0])[90], 6)
    return "the venue resumed with every order"


run(case)
