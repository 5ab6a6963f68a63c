"""After three lost disks a revoked key works again, if the records that show it are a latecomer's.

Trigger: 4 and 5 are down while an owner revokes a leaked key. The data folders of 1 to 3 are lost, and the records of 1.
Both survivors and replica 1 start with --trust-disk, and 2 and 3 only afterwards.
Right: the key stays revoked. With CONTROL=1 replica 2 starts in place of 1.
"""

from suspects_tools import head, money, need, wait_recorded
from venue import *


def case(venue):
    owner, leaked = venue.trader(10_000), venue.dir / "leaked.key"
    owner.cli(
        "key",
        "add",
        venue.tool("key", "new", leaked, "--account", owner.id).stdout.strip(),
        "--role",
        "owner",
    )
    until(lambda: venue.cli("cluster", "hand-over", 1, must=False))
    time.sleep(1)
    venue.kill("replica-4", "replica-5")
    owner.cli("key", "revoke", 2)
    opened = venue.trader(5)
    wait_recorded(venue, head(venue)["id"]["number"], (2, 3))
    venue.kill("replica-1", "replica-2", "replica-3")
    for n in (1, 2, 3):
        shutil.rmtree(venue.data(n))
    shutil.rmtree(f"{venue.data(1)}.records")
    first = 2 if CONTROL else 1
    for n in (4, 5, first):
        venue.start_replica(n, "--trust-disk")
    venue.wait_level((first, 4, 5), 60)
    for n in {1, 2, 3} - {first}:
        venue.start_replica(n)
    venue.wait_level()
    need(until(lambda: owner.cli("account", must=False)), "the venue does not answer")
    venue.cli("withdraw", 9_000, "--key", leaked, "--timeout", 3, must=False)
    expect(
        "the owner's money after the revoked key asked for 9,000, and whether an account's number was given out again",
        (money(owner.account()["equity"]), venue.trader(5).id == opened.id),
        (10_000, False),
    )
    return "the revoked key has no rights"


check(case)
