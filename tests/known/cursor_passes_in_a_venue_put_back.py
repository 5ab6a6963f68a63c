"""A cursor that is a bare number passes in a venue whose volumes were all rolled back, and its reader misses an update.

Trigger: take an image of every volume, and deposit 7. Put those back on rebooted hosts, and deposit 3 and 4.
An image keeps each file's time of birth, so this links the one file whose birth counts.
Right: the cursor that had read the 7 is refused. With CONTROL=1 the images start with --trust-disk.
Shows: skips the deposit of 3
"""

import shutil

from suspects_tools import *
from venue import *

ALL = range(1, 6)


def case(venue: Venue) -> str:
    owner = venue.trader(1_000)

    def start(*flags: str) -> None:
        for n in ALL:
            venue.start_replica(n, *flags)
        venue.wait_level(seconds=60)
        need(until(lambda: owner.cli("account", must=False), 30), "the venue does not answer")

    def deposit(amount: int) -> None:
        line = ("admin", "deposit", owner.id, amount, "--reference", f"wire-{amount}")
        need(until(lambda: venue.cli(*line, must=False), 30), "a deposit failed")

    venue.kill(*names(ALL))
    for n in ALL:
        shutil.copytree(venue.data(n), venue.dir / f"copy-{n}")
        shutil.copytree(f"{venue.data(n)}.records", venue.dir / f"records-{n}")
        (venue.dir / f"copy-{n}/birth").unlink()
        (venue.dir / f"copy-{n}/birth").hardlink_to(venue.data(n) / "birth")
    start()
    deposit(7)
    cursor = owner.cli("events", "--after", 0)[-1]["item"]["update"]["head"]["seq"]
    venue.kill(*list(venue.processes))
    for n in ALL:
        reboot(venue, n)
        for image, folder in (
            ("copy", f"{venue.data(n)}"),
            ("records", f"{venue.data(n)}.records"),
        ):
            shutil.rmtree(folder)
            (venue.dir / f"{image}-{n}").rename(folder)
    for n in (1, 2):
        venue.start_gateway(n)
    start(*["--trust-disk"] * CONTROL)
    deposit(3)
    deposit(4)
    if seen := owner.cli("events", "--after", cursor, must=False):
        raise Wrong(f"cursor {cursor} goes on with {len(seen)} updates, and skips the deposit of 3")
    return "the cursor is refused"


run(case)
