"""A restore without an abandoned folder revives a key, and gives a number out again, that the records had yet to tell of.

Trigger: back up, revoke a key and open an account. Lose every folder before that block is recorded, and restore.
Right: the key stays revoked, and the next account gets a new number. With CONTROL=1 restore is given --abandoned.
"""

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    owner, leaked = venue.trader(1_000), venue.dir / "leaked.key"
    public = venue.tool("key", "new", leaked, "--account", owner.id).stdout.strip()
    owner.cli("key", "add", public, "--role", "owner")
    saved = backup(venue, venue.leader())

    def withdraws() -> bool:
        before = owner.account()["collateral"]
        venue.cli("withdraw", 1, "--key", leaked, must=False)
        return bool(owner.account()["collateral"] != before)

    need(withdraws(), "the key never worked")
    block = need(head(venue), "no block")["id"]["number"]
    owner.cli("key", "revoke", 2)
    need(not withdraws(), "the key was not revoked")
    customer = venue.trader(1_000)
    restore_before_recorded(venue, saved, block, abandoned=CONTROL)
    harms = {
        "the revoked key withdraws": withdraws(),
        "an account's number is given out again": venue.trader(1_000).id == customer.id,
    }
    expect("the harms", [harm for harm, is_done in harms.items() if is_done], [])
    return "the key stays revoked, and the number taken"


run(case)
