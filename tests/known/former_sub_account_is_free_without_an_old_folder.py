"""Without an old folder, a restore does not know whose a later sub-account was, and so does not restrict it.

A reversal took its money from that sub-account. The deposit that `restore` says to send again can then leave,
while the master owes. CONTROL=1 gives the restore the old folders.
"""

import time

from suspects_tools import REPLICAS, backup, need
from venue import CONTROL, Venue, at_once, check, expect, until


def case(venue: Venue) -> str:
    ann = venue.trader(0)
    venue.cli("admin", "deposit", ann.id, 1_000, "--reference", "wrong")
    ann.cli("withdraw", 1_000)
    saved = backup(venue, venue.leader())
    desk = ann.cli("sub-account", "open", "desk")[0]["events"][0]["account_opened"]
    real = ("admin", "deposit", desk, 1_000, "--reference", "real")
    venue.cli(*real)
    venue.cli("admin", "reverse", "wrong", "--reference", "undo")
    time.sleep(3)
    venue.kill(*REPLICAS)

    def restore(n: int) -> str:
        old = venue.data(n).rename(venue.dir / f"old-{n}")
        places = ("--id", n, "--from", saved, "--data", venue.data(n))
        flags = ("--abandoned", old) if CONTROL else ("--accept-unknown",)
        done = venue.tool("restore", "--cluster", venue.file, *places, *flags)
        return done.stdout + done.stderr

    said = "".join(at_once(restore, range(1, 6)))
    need("with reference undo, stands" in said, "the reversal was not carried over")
    for n in range(1, 6):
        venue.start_replica(n)
    venue.wait_level()
    need(until(lambda: venue.cli(*real, must=False), 20), "the deposit was not sent again")
    key = venue.dir / "desk.key"
    public = venue.tool("key", "new", key, "--account", desk).stdout.strip()
    venue.cli("admin", "grant-owner", desk, public)
    venue.cli("admin", "withdrawals", "release", "--accept-unknown")
    done = venue.tool("withdraw", 1_000, "--cluster", venue.file, "--key", key, must=False)
    expect("paid to a customer who brought 1000", 1_000 + 1_000 * (done.returncode == 0), 1_000)
    return "the money leaves once"


check(case)
