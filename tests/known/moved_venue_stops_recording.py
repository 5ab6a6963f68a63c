"""A stopped venue that is moved to new addresses and started with --trust-disk stops recording.

Trigger: copy the data folders, give the replicas new addresses, and start all with --trust-disk.
Right: new blocks are recorded. With CONTROL=1 the addresses stay.
"""

import shutil
import time

from suspects_tools import head, need, reboot, recorded, run, wait_recorded
from venue import CONTROL, Venue, Wrong, until


def case(venue: Venue) -> str:
    owner = venue.trader(1_000)
    wait_recorded(venue, need(head(venue), "no block")["id"]["number"])
    venue.kill(*list(venue.processes))
    for n in range(1, 6):
        shutil.copytree(venue.data(n).rename(venue.dir / f"old-{n}"), venue.data(n))
        reboot(venue, n)
        if not CONTROL:
            old, new = f':{venue.base + n}"', f':{venue.base + 5 + n}"'
            venue.file.write_text(venue.file.read_text().replace(old, new))
    venue.tool("init", venue.dir)
    venue.start_all("--trust-disk")
    time.sleep(2)
    venue.cli("admin", "deposit", owner.id, 5, "--reference", "moved")
    block = need(head(venue), "no block")["id"]["number"]
    if not until(lambda: recorded(venue, 1) >= block, 20):
        feed = venue.cli("records", "custody", "--timeout", 3, must=False)
        troubles = {it["name"] for it in venue.cli("status")[0]["troubles"]}
        raise Wrong(f"nothing is recorded: {troubles}; custody has {len(feed or [])} lines")
    return "it goes on recording"


run(case)
