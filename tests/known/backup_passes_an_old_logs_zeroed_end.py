"""A backup passes without the last requests, if a release before 0.4.0 wrote the log last and its end reads as zeros.

Trigger: take a saved folder of 0.3.0, which has no witness, as after a reboot. Drop its checkpoint and its archive's end,
as if its executor had lagged, and zero its log from the batch with the last request.
Right: the backup fails. With CONTROL=1 the folder is one that this build wrote.
Shows: backup and verify pass with
"""

import re
import shutil
from pathlib import Path

from suspects_tools import *
from venue import *

SAVED = Path(__file__).resolve().parents[2] / "crates/kestrel/tests/saved-cluster/3"


def case(venue: Venue) -> str:
    venue.trader(1_000)
    backup(venue, 3, "level")  # waits until replica 3 has that request
    venue.kill(*venue.processes)
    reboot(venue, 3)
    data = venue.data(3)
    if not CONTROL:
        identity = (data / "identity.json").read_bytes()
        stored = re.findall(r'^id = "(\w+)"', venue.file.read_text(), re.M)[0]
        shutil.rmtree(data)
        shutil.copytree(SAVED / "replica-3", data)
        (data / "identity.json").write_bytes(identity)
        shutil.rmtree(f"{data}.records")
        shutil.copytree(SAVED / "records-3", Path(f"{data}.records") / stored)
        # Its executor lagged, so neither a checkpoint nor the archive gives the loss away.
        for file in (data / "checkpoint").iterdir():
            file.unlink()
        pages = max((data / "archive").glob("*.pages"))
        pages.write_bytes(pages.read_bytes()[:-1_500])

    def requests(folder: Path) -> int:
        return venue.tool("log", folder).stdout.count('"account"')

    segment, logged = max((data / "log").glob("*.seg")), requests(data)
    whole = segment.read_bytes()
    salt, end = whole[32:40], len(whole)
    while True:
        end = whole.rindex(salt, 48, end)  # each batch begins with the salt
        segment.write_bytes(whole[:end].ljust(len(whole), b"\0"))
        if requests(data) < logged:
            break
    saved = venue.dir / "backup"
    # On a slow host the other replicas have got further than the saved folder.
    done = venue.tool("backup", "--data", data, "--to", saved, "--accept-stale", must=False)
    if done.returncode == 0:
        venue.tool("verify", saved)
        raise Wrong(f"backup and verify pass with {requests(saved)} of {logged} requests")
    need("its log's end is torn, damaged or gone" in done.stderr, done.stderr)
    return "the backup fails"


run(case)
