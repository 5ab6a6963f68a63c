"""On a venue that still runs rules 2, one cheap call stops all matching.

Trigger: call a loop that pushes 3,000 locals, opens a block and drops them, with 9,000,000 gas.
Right: a bystander's orders wait under 3 s. With CONTROL=1 the venue runs rules 3.
"""

import contextlib
import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    caller, bystander = venue.trader(10_000), venue.trader(100_000)
    spin = LOOP + b"\x20\0" * 3_000 + b"\x02\x40" + END + DROP * 3_000 + b"\x0c\0" + END
    made = caller.deploy(module(spin))
    need(not made["refused"], made["refused"])
    waits: list[float]
    link, waits = Native(venue, bystander.key), []
    link.socket.settimeout(100)
    need(caller.queue(made["program"], gas=9_000_000, late_gas=0), "the call was refused")
    start = last = time.monotonic()
    with contextlib.suppress(RuntimeError, OSError):
        while last < start + 6:
            if link.request([place(1 + len(waits), False, 90, 1)])[0] == ANSWERED:
                waits.append(time.monotonic() - last)
                last = time.monotonic()
            time.sleep(0.02)
    worst = max([*waits, time.monotonic() - last])
    if worst > 3:
        raise Wrong(
            f"no order was acknowledged for {worst:.1f} s, behind one call with an escrow of 0.09"
        )
    return f"the longest wait was {worst:.2f} s"


run(case, replica_flags=[] if CONTROL else ["--rules", 2])
