"""After a restore, the number of a market that was listed after the backup goes to another market.

Trigger: back up. List ETH, and let it reach the records. Restore. List SOL.
Right: SOL gets another number, so a bot that sends ETH's does not trade SOL. With CONTROL=1 the backup has ETH.
"""

from suspects_tools import *
from venue import *


def case(venue):
    venue.market("BTC", 100)
    saved = None if CONTROL else backup(venue, venue.leader())

    def listed(name):
        line = ("admin", "list", name, "--lot-decimals", 0, "--tick", 1, "--mark", 100)
        return venue.cli(*line)[0]["events"][0]["market_listed"]

    first = listed("ETH")
    wait_recorded(venue, head(venue)["id"]["number"])
    restore(venue, saved or backup(venue, venue.leader()))
    if listed("SOL") == first:
        raise Wrong(f"market {first} was ETH, and is now SOL")
    return "SOL has a number of its own"


run(case)
