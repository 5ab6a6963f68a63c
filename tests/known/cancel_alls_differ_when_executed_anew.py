"""A replica that executes two cancel-alls of 0.5.0 anew gets another result than its majority had.

Trigger: a folder of such a majority lacks the states that it saved, as if it had stopped before that boundary.
Right: the replica starts. With CONTROL=1 the folder has those states.
Shows: got ['other results']
"""

import shutil
import tarfile
from pathlib import Path

from suspects_tools import *
from venue import *

SAVED = Path(__file__).parents[2] / "crates/kestrel/tests/saved-cluster/broken-5"


def case(venue: Venue) -> str:
    venue.kill(*list(venue.processes))
    with tarfile.open(SAVED / "recent-cancel-alls.tar.xz") as saved:
        saved.extractall(venue.dir / "saved")
    folder = venue.dir / "saved/replica-3"
    shutil.copy(venue.data(3) / "identity.json", folder)
    for state in [] if CONTROL else list(folder.glob("checkpoint/*.run")):
        state.unlink()
    venue.spawn("upgraded", "replica", "--cluster", venue.file, "--id", 3, "--data", folder)

    def verdict() -> list[str]:
        log = (venue.dir / "upgraded.log").read_text()
        return [words for words in ("another hash", "other results", "started") if words in log]

    expect("what its log says", need(until(verdict, 240), "it says nothing"), ["started"])
    return "the replica starts"


run(case)
