"""A replica that is started with an abandoned folder takes that folder's withdrawals again, but not its revocations.

Trigger: back up, revoke a key and withdraw. Restore before that is recorded, and only then give one replica the old folders.
Right: the key is revoked again. With CONTROL=1 restore is given those folders.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    owner = venue.trader(1_000)
    acts = second_key(venue, owner)
    saved = backup(venue, venue.leader())
    block = need(head(venue), "no block")["id"]["number"]
    owner.cli("key", "revoke", 2)
    need(not acts(), "the key was not revoked")
    owner.cli("withdraw", 200, "--reference", "payout-1")
    restore_before_recorded(venue, saved, block, abandoned=CONTROL)
    venue.kill("replica-5")
    venue.start_replica(5, *(f"--abandoned={venue.dir}/old-{n}" for n in range(1, 6)))

    def is_taken_again() -> bool:
        return [money(it["collateral"]) for it in owner.cli("account", must=False)] == [800]

    need(until(is_taken_again, 120), "the folder was not read")
    expect("whether the key is revoked again", bool(until(lambda: not acts(), 3)), True)
    return "the key is revoked again"


run(case)
