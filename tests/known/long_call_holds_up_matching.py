"""On replicas that need over a second for one call, orders wait for the rest of it.

Trigger: give all five replicas one core between them. Queue three calls that each divide until 250,000,000 gas is gone.
Right: a bystander's orders wait under 0.7 s, as with CONTROL=1, where each call has 10,000,000 gas.
Shows: for a program's computing
"""

import contextlib
import os
import time
from pathlib import Path

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    caller, bystander = venue.trader(10_000), venue.trader(100_000)
    made = caller.deploy(module(LOOP + b"\x0c\0" + END))
    need(not made["refused"], made["refused"])
    core = [max(os.sched_getaffinity(0))]
    for name in REPLICAS:
        for thread in Path(f"/proc/{venue.processes[name].pid}/task").iterdir():
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread.name), core)
    waits: list[float]
    link, waits = Native(venue, bystander.key), []
    gas = 10_000_000 if CONTROL else 250_000_000
    for _ in range(3):
        need(caller.queue(made["program"], gas=gas, late_gas=0), "the call was refused")
    # A wait runs from one accepted order to the next, so refusals do not end it.
    last = time.monotonic()
    end = last + 15
    with contextlib.suppress(RuntimeError, OSError):
        while time.monotonic() < end:
            if link.request([place(1 + len(waits), False, 90, 1)])[0] == ANSWERED:
                waits.append(time.monotonic() - last)
                last = time.monotonic()
            time.sleep(0.02)
    worst = max([*waits, time.monotonic() - last])
    if worst > 0.7:
        raise Wrong(f"an order waited {worst:.1f} s for a program's computing")
    need(waits and time.monotonic() >= end, "the connection broke")
    return f"the longest wait was {worst:.2f} s"


run(case)
