"""A feeder on standard input keeps a mark fresh although its source is stuck.

Trigger: the same line, with no time, comes five times a second for far longer than `--quiet-max` and the mark's greatest age.
Right: the mark goes stale, as with a polled source. With CONTROL=1 the line has a time, which stands still too.
"""

import contextlib
import threading
import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("BTC", 100)
    write = venue.feeder("-", "--quiet-max", 1)
    need(until(lambda: write("BTC 101") and venue.mark("BTC") == 101, 60), "no price came through")
    line = f"BTC 102 {int(time.time() * 1000)}" if CONTROL else "BTC 102"

    def repeat() -> None:
        with contextlib.suppress(OSError):
            while not venue.closing.wait(0.2):
                write(line)

    threading.Thread(target=repeat, daemon=True).start()
    need(until(lambda: venue.mark("BTC") == 102, 60), "the repeated line never came through")
    time.sleep(9)
    is_fresh = until(lambda: venue.trust("BTC") != "stale", 10)
    need(venue.processes["feeder"].poll() is None, "the feeder stopped")
    expect("whether the mark is fresh after 9 s of one line", is_fresh, False)
    return "the mark went stale"


run(case, price_age_ms=3_000)
