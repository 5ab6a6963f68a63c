"""Gateways that stay up never link to a restored venue whose voters had all been replaced since the backup.

Trigger: back up, replace the five voters one by one, and restore as docs/backups.md says: list the old ids again, then stop
the replicas, and leave the gateways up. Right: they serve the restored venue. With CONTROL=1 they are restarted.
"""

import re
import time

from suspects_tools import GATEWAYS, backup, names, need, run
from venue import CONTROL, Venue, Wrong, until


def case(venue: Venue) -> str:
    def enlist(n: int) -> None:
        entry = f'[[replica]]\nid = {n}\naddress = "127.0.0.1:{venue.base + n}"\nvoter = false\n\n'
        venue.file.write_text(
            venue.file.read_text().replace("[[gateway]]", entry + "[[gateway]]", 1)
        )
        venue.tool("init", venue.dir)

    def control(*args: object) -> None:
        need(until(lambda: venue.cli("cluster", *args, must=False), 30), f"cluster {args}")

    venue.trader(1_000)
    folder = backup(venue, 1)
    for old in range(1, 6):
        enlist(old + 5)
        venue.start_replica(old + 5)
        time.sleep(1.5)
        control("add-observer", old + 5)
        control("wait")
        if venue.leader() == old:
            control("hand-over")
        control("remove", old)
        control("promote", old + 5)
        venue.kill(f"replica-{old}")
        venue.file.write_text(
            re.sub(rf"\[\[replica\]\]\nid = {old}\n[^\[]*", "", venue.file.read_text())
        )
        venue.tool("init", venue.dir)
        control("wait")

    for n in range(1, 6):
        enlist(n)
    time.sleep(4)
    venue.kill(*names(range(6, 11)))
    for n in range(1, 6):
        venue.data(n).rename(venue.dir / f"old-{n}")
        places = ("--id", n, "--from", folder, "--data", venue.data(n))
        venue.tool("restore", "--cluster", venue.file, *places)
        venue.start_replica(n)
    if CONTROL:
        venue.kill(*GATEWAYS)
        for n in (1, 2):
            venue.start_gateway(n)
    if not until(lambda: venue.cli("venue", "--timeout", 2, must=False), 20):
        refusals = set(
            re.findall("replica . was removed", (venue.dir / "gateway-1.log").read_text())
        )
        raise Wrong(
            f"no service 20 s after the restore: {venue.said}. The gateway logs {sorted(refusals)}"
        )
    return "the gateways serve the restored venue"


run(case)
