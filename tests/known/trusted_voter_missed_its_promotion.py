"""A voter that missed its promotion ignores --trust-disk, and the rest wait for it to get the flag.

Trigger: replace a voter by 6, which dies just before its promotion is logged. Start all with the flag.
Right: the venue serves. With CONTROL=1 it dies just after.
"""

import re
import time

from suspects_tools import names, need, reboot, run
from venue import CONTROL, Venue, Wrong, until


def case(venue: Venue) -> str:
    line = f'\n[[replica]]\nid = 6\naddress = "127.0.0.1:{venue.base + 6}"\nvoter = false\n'
    venue.file.write_text(venue.file.read_text() + line)
    venue.tool("init", venue.dir)
    time.sleep(1.5)
    venue.start_replica(6)
    venue.cli("cluster", "add-observer", 6)
    need(until(lambda: venue.roles().get(6) == "observer", 20), "no observer")
    old = 1 + (venue.leader() == 1)
    venue.cli("cluster", "remove", old)
    venue.kill(f"replica-{old}")
    time.sleep(1)
    if not CONTROL:
        venue.kill("replica-6")
    venue.cli("cluster", "promote", 6)
    time.sleep(1)
    voters = [n for n in range(1, 7) if n != old]
    venue.kill(*[it for it in names(voters) if it in venue.processes])
    for n in voters:
        reboot(venue, n)
        venue.start_replica(n, "--trust-disk")
    if not until(lambda: "leader" in venue.roles().values(), 15):
        status = venue.tool("status", "--cluster", venue.file, must=False).stdout
        waits = re.findall("replicas 6 to .*", status)
        venue.kill(*names(voters))
        for n in voters[:-1]:
            venue.start_replica(n, "--trust-disk")
        serves = until(lambda: "leader" in venue.roles().values(), 15)
        raise Wrong(
            f"no leader: they wait for {waits}. Started again without 6, it serves: {serves}"
        )
    return "it serves"


run(case)
