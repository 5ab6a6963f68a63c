"""Under rules 3 a restore from a deposed leader's folder gives one customer's account number, and so its money, to another.

Trigger: the leader logs the opening of X's account, which reaches nobody else, and dies. The others give that number
to Y, and the next to X. Their data folders are then lost, but not their records. Back up the survivor, restore it, and
send Y's deposit again under its reference, as the manual says.
Right: Y's number belongs to no other key, so X cannot withdraw Y's money. With CONTROL=1 the venue runs rules 4.
"""

import contextlib
import shutil
import socket
import time
from collections.abc import Callable

from suspects_tools import (
    GATEWAYS,
    REPLICAS,
    Relay,
    freeze,
    head,
    names,
    need,
    run,
    wait_recorded,
)
from venue import CONTROL, Venue, Wrong, until


class Tripwire(Relay):
    """Calls `trip` just before it passes a native request on, and loses the request if that says no."""

    def __init__(self, target: int, trip: Callable[[], bool]) -> None:
        self.trip = trip
        super().__init__(target)

    def copy(self, source: socket.socket, sink: socket.socket, inbound: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                at, is_request = 0, False
                while inbound and at + 4 < len(data):
                    is_request |= data[at + 4] == 1
                    at += 4 + int.from_bytes(data[at : at + 4], "little")
                if not is_request or self.trip():
                    sink.sendall(data)


def case(venue: Venue) -> str:
    venue.trader(1_000)
    leader = venue.leader()
    others = [n for n in range(1, 6) if n != leader]
    x_key = venue.dir / "x.key"
    open_x = ("admin", "open-account", "--new-key", x_key, "--deposit", 1, "--reference", "x-1")

    def trip() -> bool:
        freeze(venue, *names(others))
        time.sleep(0.01)
        return True

    relay = Tripwire(venue.base + 11, trip)
    text = venue.file.read_text().replace(f':{venue.base + 11}"', f':{relay.port}"')
    flags = ("--cluster", venue.other_file("relay", text), "--gateway", 1, "--timeout", 2)
    need(venue.tool(*open_x, *flags, must=False).returncode, "X's opening is not in doubt")
    relay.close()
    venue.kill(*REPLICAS, *GATEWAYS)
    is_logged = '"x-1"' in venue.tool("log", venue.data(leader)).stdout
    if not is_logged:
        return "the leader stepped down before it had X's opening"

    for n in others:
        venue.start_replica(n)
    for n in (1, 2):
        venue.start_gateway(n)
    venue.wait_level(others)
    y = venue.trader(10)
    venue.cli(*open_x)
    x = int(x_key.read_text().split("account = ")[1].split()[0])
    need(x != y.id, "both have one number")
    deposit = ("admin", "deposit", y.id, 50_000, "--reference", "y-2")
    venue.cli(*deposit)
    wait_recorded(venue, need(head(venue), "no block")["id"]["number"], others)

    venue.kill(*names(others))
    backup = venue.dir / "backup"
    venue.tool("backup", "--data", venue.data(leader), "--to", backup)
    said = ""
    for n in range(1, 6):
        shutil.rmtree(venue.data(n))
        places = ("--id", n, "--from", backup, "--data", venue.data(n))
        done = venue.tool("restore", "--cluster", venue.file, *places)
        said = next((it for it in done.stderr.splitlines() if "opened later" in it), said)
    for n in range(1, 6):
        venue.start_replica(n)
    need(until(lambda: venue.cli("venue", must=False), 30), "the restored venue does not answer")
    need(until(lambda: venue.cli(*deposit, must=False)), "Y's deposit is not taken again")

    x_key.write_text(x_key.read_text().replace(f"account = {x}", f"account = {y.id}"))
    if venue.cli("withdraw", 50_000, "--reference", "out", "--key", x_key, must=False):
        raise Wrong(
            f"X was told account {x} and Y account {y.id}. After the restore X's key owns {y.id}, "
            f"and has withdrawn Y's 50,000. The restore said: {said}"
        )
    return f"X's key has no right to account {y.id}: {venue.said}"


run(case, replica_flags=("--rules", 4 if CONTROL else 3))
