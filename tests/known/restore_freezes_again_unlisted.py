"""A restore brings back a freeze that was lifted after the backup, and does not say so.

Right: the account stays active, or `restore` names it. With CONTROL=1 it is never frozen.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    eve = venue.trader(1_000)
    venue.cli("admin", "account", eve.id, "active" if CONTROL else "frozen")
    saved = backup(venue, venue.leader())
    venue.cli("admin", "account", eve.id, "active")
    venue.kill(*venue.processes)
    said = ""
    for n in range(1, 6):
        old = venue.data(n).rename(venue.dir / f"old-{n}")
        places = ("--id", n, "--from", saved, "--data", venue.data(n), "--abandoned", old)
        done = venue.tool("restore", "--cluster", venue.file, *places)
        said += done.stdout + done.stderr
    venue.start_all()
    shown = need(until(lambda: venue.cli("admin", "account", eve.id, must=False), 60), "no answer")
    is_unlisted = "frozen" in str(shown) and f"account {eve.id}" not in said
    expect("whether the freeze came back unlisted", is_unlisted, False)
    return "nothing came back in silence"


run(case)
