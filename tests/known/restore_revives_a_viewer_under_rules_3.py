"""Under rules 3 a restore brings a removed viewer back, unless it is given an abandoned folder.

Trigger: add a viewer, back up, and remove it. Wait until that block is in the records, lose every folder, and restore with --partial.
Right: the viewer stays removed. With CONTROL=1 the venue runs rules 4.
"""

import shutil

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    owner, viewer = venue.trader(1_000), venue.trader(1_000)
    owner.cli("viewer", "add", viewer.id)
    saved = backup(venue, venue.leader())
    owner.cli("viewer", "remove", viewer.id)
    none = owner.cli("viewer", "list")
    wait_recorded(venue, need(head(venue), "no block")["id"]["number"])
    venue.kill(*venue.processes)
    for n in range(1, 6):
        shutil.rmtree(venue.data(n))
        places = ("--id", n, "--from", saved, "--data", venue.data(n))
        venue.tool("restore", "--cluster", venue.file, *places, "--partial")
    venue.start_all()
    need(until(lambda: venue.cli("venue", must=False), 20), "the restored venue does not answer")
    expect("the viewers", owner.cli("viewer", "list"), none)
    return "the viewer stays removed"


run(case, replica_flags=("--rules", 4 if CONTROL else 3))
