"""--create founds a second venue if every data folder is lost while the records' store is away.

Trigger: a venue has records. All five lose their data folders, and start with --create while their
stores fail.
Right: no second venue takes a deposit. With CONTROL=1 the stores work.
"""

from suspects_tools import *
from venue import *


def case(venue):
    venue.trader(777)
    stores = [Path(f"{venue.data(n)}.records") for n in range(1, 6)]
    need(until(lambda: all(any(it.glob("**/*.parquet")) for it in stores), 120), "no records")
    venue.kill(*list(venue.processes))
    for n, store in enumerate(stores, 1):
        shutil.rmtree(venue.data(n))
        if not CONTROL:
            store.rename(venue.dir / f"away-{n}")
            store.touch()
        venue.start_replica(n, "--create")
    venue.start_gateway(1)
    key = venue.dir / "new.key"
    if until(lambda: "leader" in venue.roles().values(), 60):
        venue.cli("admin", "open-account", "--new-key", key, "--deposit", 5, "--timeout", 60)
        raise Wrong("a second venue took a deposit")
    return "no second venue is founded"


run(case)
