"""Old voters that reach no restored one acknowledge orders which the restored venue never sees.

Trigger: back up, and restore all five voters on other addresses, while three old ones and their gateway run on.
Right: those acknowledge nothing. With CONTROL=1 two restored voters keep their addresses, so that the old ones reach them.
Shows: after one was acknowledged: expected 1, got 0
"""

import json

from suspects_tools import *
from venue import *

OLD = (1, 2, 3)


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    trader = venue.trader(10_000)
    saved = backup(venue, venue.leader())
    venue.kill(*names((4, 5)), "gateway-2")
    text = venue.file.read_text()
    for n in OLD if CONTROL else range(1, 6):
        text = text.replace(f':{venue.base + n}"', f':{venue.base + 5 + n}"')
    moved = venue.other_file("moved", text)
    for n in range(1, 6):
        places = ("--cluster", moved, "--id", n, "--data", venue.dir / f"restored-{n}")
        venue.tool("restore", *places, "--from", saved)
        venue.spawn(f"restored-{n}", "replica", *places, *venue.replica_flags)
    venue.start_gateway(2, moved)
    account = ("account", "--json", "--cluster", moved, "--gateway", 2, "--key", trader.key)
    need(until(lambda: venue.tool(*account, must=False).stdout, 60), "no restored venue answers")

    def have_stopped() -> bool:
        return all(venue.processes[name].poll() is not None for name in names(OLD))

    def acknowledge() -> list[Json]:
        return trader.cli("order", "buy", 1, "BTC", 90, "--gateway", 1, must=False)

    need(until(lambda: have_stopped() or (not CONTROL and acknowledge()), 90), "nothing happened")
    if not have_stopped():
        orders = json.loads(venue.tool(*account).stdout)["open_orders"]
        expect("the restored venue's orders, after one was acknowledged", orders, 1)
    return "the old voters have stopped"


run(case)
