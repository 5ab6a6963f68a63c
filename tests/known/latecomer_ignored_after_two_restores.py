"""A replica that joins late does not get a revoked key revoked again, if the venue was restored twice without it.

Trigger: back up, revoke an owner's key, and let that be recorded. Replicas 1 to 3 lose data and records, and 4 and 5
are down. Restore the three, make a deposit, and restore them again.
Then 4 and 5 start with empty data folders and their records.
Right: the key stops working. With CONTROL=1 there is one restore.
"""

import shutil

from suspects_tools import REPLICAS, backup, head, names, need, run, wait_recorded
from venue import CONTROL, Venue, Wrong, until


def case(venue: Venue) -> str:
    owner, file = venue.trader(1_000), venue.dir / "second.key"
    public = venue.tool("key", "new", file, "--account", owner.id).stdout.strip()
    owner.cli("key", "add", public, "--role", "owner")
    folder = backup(venue, 1)
    owner.cli("key", "revoke", max(number for number, _ in owner.cli("key", "list")[0]))
    wait_recorded(venue, need(head(venue), "no block")["id"]["number"])
    venue.kill(*REPLICAS)
    founders = (1, 2, 3)
    for n in founders:
        shutil.rmtree(f"{venue.data(n)}.records")

    for attempt in range(1 if CONTROL else 2):
        if attempt:
            venue.cli("admin", "deposit", owner.id, 1)
            wait_recorded(venue, need(head(venue), "no block")["id"]["number"], founders)
            venue.kill(*names(founders))
        for n in founders:
            shutil.rmtree(venue.data(n))
            places = ("--id", n, "--from", folder, "--data", venue.data(n))
            venue.tool("restore", "--cluster", venue.file, *places)
            venue.start_replica(n, "--without", "4,5")
        need(until(lambda: owner.cli("account", must=False), 30), "the venue does not answer")

    for n in (4, 5):
        shutil.rmtree(venue.data(n))
        venue.start_replica(n)
    venue.cli("cluster", "wait", "--at-most", 60)
    until(lambda: not venue.cli("account", "--key", file, must=False), 15)
    if venue.cli("withdraw", 1_000, "--key", file, must=False):
        raise Wrong("15 s after all five were ready, the revoked key has withdrawn all 1,000")
    return "the latecomers' records have revoked the key again"


run(case)
