"""Two clocks of five that creep ahead take the venue's time along, while two voters are down.

Trigger: stop two voters, and set two of the other three clocks 300 ms further ahead every half second, up to 6 s.
Right: the time stays within 2 s of the three right clocks. With CONTROL=1 all five run.
Shows: ms ahead
"""

import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    leader, admin = venue.leader(), operator(venue)
    other, _, *down = (n for n in range(1, 6) if n != leader)
    venue.kill(*names([] if CONTROL else down))
    time.sleep(2)  # their last readings count for a second
    for ahead_ms in range(300, 6_001, 300):
        for n in (leader, other):
            admin.inject(n, "WrongClock", ahead_ms)
        time.sleep(0.5)
    ahead = need(head(venue), "no block")["time"] - time.time() * 1000
    if ahead > 2_000:
        raise Wrong(f"the venue's time is {ahead:.0f} ms ahead")
    return "the time stayed with the right clocks"


run(case, replica_flags=("--allow-faults",))
