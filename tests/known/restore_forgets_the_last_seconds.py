"""A restore without an abandoned folder lets a key trade whose revocation the records had yet to tell of.

Trigger: back up, and revoke a key. Lose every folder before that has reached a store of records, and restore.
Right: the key stays revoked. With CONTROL=1 restore is given --abandoned.
Shows: whether the revoked key acts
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
    restore_before_recorded(venue, saved, block, abandoned=CONTROL)
    expect("whether the revoked key acts", acts(), False)
    return "the key stays revoked"


run(case)
