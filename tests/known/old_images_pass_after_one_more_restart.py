"""Old disk images that wait, because their records show later blocks, elect a leader after one more restart.

Trigger: image every data volume, withdraw, and put the images back on rebooted hosts. Then restart them.
Right: nobody is elected. With CONTROL=1 they are not restarted.
"""

import shutil
import signal
import time

from suspects_tools import *
from venue import *

ALL = range(1, 6)


def case(venue: Venue) -> str:
    owner = venue.trader(1_000)

    def start() -> None:
        for n in ALL:
            venue.start_replica(n)

    venue.kill(*names(ALL))
    for n in ALL:
        image = shutil.copytree(venue.data(n), venue.dir / f"image-{n}")
        (image / "birth").unlink()
        (image / "birth").hardlink_to(venue.data(n) / "birth")
    start()
    venue.wait_level(seconds=60)
    line = ("withdraw", 1_000, "--reference", "first")
    need(until(lambda: owner.cli(*line, must=False), 30), "the withdrawal failed")
    time.sleep(3)
    venue.kill(*list(venue.processes))
    for n in ALL:
        reboot(venue, n)
        shutil.rmtree(venue.data(n))
        (venue.dir / f"image-{n}").rename(venue.data(n))
    start()
    venue.start_gateway(1)
    time.sleep(10)
    if not CONTROL:
        venue.kill(*names(ALL), how=signal.SIGTERM)
        start()
    if until(lambda: "leader" in venue.roles().values(), 60):
        raise Wrong("the images elected a leader, which lacks the withdrawal")
    return "nobody is elected"


run(case)
