"""The custody feed fails on a venue that had only a fund when it went from rules 1 to rules 3.

Trigger: under rules 1, pay into the fund. Activate rules 3, and pay again.
Right: the feed has the second payment. With CONTROL=1 there is no first.
Shows: net deposits differ from the sum of the feed by 50
"""

import os

from suspects_tools import need, run
from venue import CONTROL, Venue, Wrong, until


def case(venue: Venue) -> str:
    if not CONTROL:
        venue.cli("admin", "insure", 50)
    venue.kill(*list(venue.processes))
    venue.start_all("--rules", 3)
    activate = ("cluster", "activate", 3, "--accept-changes")
    need(until(lambda: venue.cli(*activate, must=False), 60), "no activation")
    venue.cli("admin", "insure", 7, "--reference", "later")
    feed = venue.tool("records", "custody", *venue.first_gateway(), must=False)
    if "differ from the sum of the feed" in feed.stderr:
        raise Wrong(feed.stderr)
    need("later" in feed.stdout, f"the feed failed otherwise: {feed.stderr}")
    return "the feed has the second payment"


os.environ["KESTREL_GATEWAY_OLDEST_RULES"] = "1"
run(case, replica_flags=("--rules", 1), stock=True)
