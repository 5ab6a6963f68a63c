"""After a reboot, zeros over the end of a log pass for unused space, so a backup lacks a fill.

Trigger: a follower's executor lags while its log goes on. Trade, and kill it. Its host reboots, and
its last batches read as zeros. Back it up, verify, and restore.
Right: the backup fails, or it holds the fill. With CONTROL=1 the host does not reboot.
"""

from suspects_tools import *
from venue import *


def case(venue):
    venue.market("BTC", 100)
    buyer, seller = venue.trader(10_000), venue.trader(10_000)
    follower, saved = venue.leader() % 5 + 1, venue.dir / "backup"
    operator(venue).inject(follower, "Stall", 600_000)
    time.sleep(1)
    segment = max((venue.data(follower) / "log").glob("*.seg"))
    before = segment.read_bytes()
    salt = before[32:40]
    trade("BTC", buyer, seller, 7, 100)
    time.sleep(2)
    venue.kill(f"replica-{follower}")
    data = segment.read_bytes()
    first_lost = data.find(salt, before.rindex(salt) + 1)
    need(first_lost > 0, "the log did not grow")
    segment.write_bytes(data[:first_lost] + bytes(len(data) - first_lost))
    if not CONTROL:
        reboot(venue, follower)
    made = venue.tool("backup", "--data", venue.data(follower), "--to", saved, must=False)
    if made.returncode or venue.tool("verify", saved, must=False).returncode:
        return "the backup does not pass as whole"
    restore(venue, saved)
    expect("the position in a verified backup", lots(buyer.account()), 7)
    return "the backup holds the fill"


run(case, replica_flags=["--allow-faults"])
