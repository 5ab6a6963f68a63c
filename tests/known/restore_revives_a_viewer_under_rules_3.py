"""Under rules 3 a restore brings a removed viewer back, unless it is given an abandoned folder.

Trigger: add a viewer, back up, and remove it. Wait until that block is in the records, and restore.
Right: the viewer stays removed. With CONTROL=1 the venue runs rules 4.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    owner, viewer = venue.trader(1_000), venue.trader(1_000)
    owner.cli("viewer", "add", viewer.id)
    saved = backup(venue, venue.leader())
    owner.cli("viewer", "remove", viewer.id)
    none = owner.cli("viewer", "list")
    wait_recorded(venue, need(head(venue), "no block")["id"]["number"])
    restore(venue, saved)
    expect("the viewers", owner.cli("viewer", "list"), none)
    return "the viewer stays removed"


run(case, replica_flags=("--rules", 4 if CONTROL else 3))
