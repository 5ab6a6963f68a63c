"""A restore forgets what an operator's key has moved since the backup, so the key can move its daily cap again.

Trigger: under a daily cap of 1,000, back up, and let a key reverse a deposit of 900. Restore with every old folder,
which carries that over. The key then credits 900 alone.
Right: that waits for a second key. With CONTROL=1 the backup is taken after the reversal.
"""

import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    # The totals begin anew at midnight.
    if (left := -time.time() % (DAY_MS / 1000)) < 120:
        time.sleep(left + 1)
    customer = venue.trader(0)
    public = venue.tool("key", "new", venue.dir / "second.key", "--account", 0).stdout.strip()
    venue.cli("key", "add", public, "--role", "operator", "--key", venue.dir / "keys/operator.key")
    venue.cli(
        "admin",
        "deposit",
        customer.id,
        900,
        "--reference",
        "first",
        "--key",
        venue.dir / "second.key",
    )
    venue.cli("admin", "safeguards", "--daily-cap", 1_000)
    saved = None if CONTROL else backup(venue, venue.leader())
    venue.cli("admin", "reverse", "first", "--reference", "undo")
    saved = saved or backup(venue, venue.leader())
    restore_before_recorded(venue, saved, 2**63, abandoned=True)

    def cash() -> float:
        return money(customer.account()["collateral"])

    need(until(lambda: cash() == 0, 60), "the reversal was not carried over")
    venue.cli("admin", "deposit", customer.id, 900, "--reference", "second", must=False)
    said = venue.said
    expect("what a key with 100 left of its daily cap has credited alone", cash(), 0)
    need("second key" in said, said)
    return "the deposit waits for a second key"


run(case)
