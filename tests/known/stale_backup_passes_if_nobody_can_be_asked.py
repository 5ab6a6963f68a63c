"""`backup` exits 0 for a replica that stopped before the venue did, if it can ask no other.

Trigger: replica 3 stops, a withdrawal follows, and then all others stop. A folder of 0.4.0, which names no cluster file, does the same while they run.
Right: the backup fails. With CONTROL=1 it can ask the others.
"""

import signal

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    owner = venue.trader(1_000)
    venue.kill("replica-3", how=signal.SIGTERM)
    need(
        until(lambda: owner.cli("withdraw", 900, "--reference", "a", must=False), 30),
        "no withdrawal",
    )
    if not CONTROL:
        venue.kill(*list(venue.processes))
    done = venue.tool("backup", "--data", venue.data(3), "--to", venue.dir / "backup", must=False)
    expect("whether a backup without the withdrawal passed", done.returncode == 0, False)
    return "the backup failed"


run(case)
