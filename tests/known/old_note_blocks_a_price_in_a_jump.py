"""A price whose answer could not be printed over ten minutes ago is refused while a jump waits.

Trigger: `admin price M 999` writes to a full disk. A slip starts a jump, and the operator sends 999
against it, eleven minutes later by the command's clock.
Right: that price is taken. With CONTROL=1 the first answer is printed.
"""

import os
import subprocess
from pathlib import Path

from suspects_tools import need
from venue import CONTROL, Venue, Wrong, check, until


def case(venue: Venue) -> str:
    venue.market("M", 1000)
    venue.cli("admin", "guards", "--jump-wait-ms", 60_000)
    line = [venue.binary, "admin", "price", "M", "999", "--cluster", str(venue.file)]
    with open("/dev/null" if CONTROL else "/dev/full", "w") as output:
        subprocess.run(line, stdout=output, check=False)
    venue.price("M", 1000)
    need(until(lambda: venue.mark("M") == 1000), "the mark does not move")
    venue.price("M", 3000)
    need(until(lambda: venue.trust("M") != "fresh"), "no jump waits")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    clock = {"LD_PRELOAD": str(library), "FAKETIME": "+11m", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    said = subprocess.run(line, capture_output=True, text=True, timeout=90, env=os.environ | clock)
    if said.returncode:
        need("10 minutes" in said.stderr, said.stderr)
        raise Wrong(said.stderr)
    return "the price was taken"


check(case)
