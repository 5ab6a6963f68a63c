"""After a restore, a viewer that was removed after the backup sees the account again.

Trigger: add a viewer, and back up. Remove it, and let that block reach the records. Restore.
Right: it is still refused. With CONTROL=1 the backup is made after the removal.
"""

from suspects_tools import *
from venue import *


def case(venue):
    owner, viewer = venue.trader(1_000), venue.trader(1_000)
    owner.cli("viewer", "add", viewer.id)
    viewer.cli("account", owner.id)
    saved = None if CONTROL else backup(venue, venue.leader())
    owner.cli("viewer", "remove", viewer.id)
    wait_recorded(venue, head(venue)["id"]["number"])
    restore(venue, saved or backup(venue, venue.leader()))
    viewer.account()
    if seen := viewer.cli("account", owner.id, must=False):
        raise Wrong(f"the removed viewer reads an equity of {money(seen[0]['equity'])}")
    return "the viewer is refused"


run(case)
