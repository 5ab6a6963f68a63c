"""A restore says to send a later sub-account's deposit to its master. If the operator does, a second restore
from the same backup advises that one deposit twice. CONTROL=1 sends it to the sub-account instead.
"""

import time

from suspects_tools import REPLICAS, backup, need
from venue import CONTROL, Venue, at_once, check, expect, until


def case(venue: Venue) -> str:
    ann = venue.trader(10)
    saved = backup(venue, venue.leader())
    desk = ann.cli("sub-account", "open", "desk")[0]["events"][0]["account_opened"]
    venue.cli("admin", "deposit", desk, 1_000, "--reference", "wire")

    def restore(name: str, ids: range) -> list[str]:
        def one(n: int) -> str:
            old = venue.data(n).rename(venue.dir / f"{name}-{n}")
            places = ("--id", n, "--from", saved, "--data", venue.data(n), "--abandoned", old)
            done = venue.tool("restore", "--cluster", venue.file, *places)
            return done.stdout + done.stderr

        time.sleep(3)
        venue.kill(*REPLICAS)
        return [it for it in at_once(one, ids)[0].splitlines() if "send it again" in it]

    need("which was its master" in restore("old", range(1, 6))[0], "other advice")
    for n in range(1, 6):
        venue.start_replica(n)
    venue.wait_level()
    again = ("admin", "deposit", desk if CONTROL else ann.id, 1_000, "--reference", "wire")
    need(until(lambda: venue.cli(*again, must=False), 20), "the deposit was not sent again")
    advice = restore("newer", range(1, 2))
    expect(f"deposits to send again, in {advice}", len(advice), 1)
    return "it is advised once"


check(case)
