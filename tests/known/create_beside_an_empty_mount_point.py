"""--create founds a second venue of the same name if no volume of the first is mounted.

Trigger: open an account. Stop the venue, leave empty folders in place of all data and records, and start with --create.
Right: no venue is founded. With CONTROL=1 the records are there.
"""

from pathlib import Path

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.trader(1_000)
    wait_recorded(venue, 100)
    venue.kill(*list(venue.processes))
    for n in range(1, 6):
        for folder in [venue.data(n)] + [Path(f"{venue.data(n)}.records")] * (not CONTROL):
            folder.rename(f"{folder}.not-mounted")
            folder.mkdir()
        reboot(venue, n)
        venue.start_replica(n, "--create")
    venue.start_gateway(1)
    if totals := until(lambda: venue.cli("venue", "--timeout", 2, must=False), 30):
        raise Wrong(f"a second venue answers, with {totals[0]['accounts']} account")
    return "no venue was founded"


run(case)
