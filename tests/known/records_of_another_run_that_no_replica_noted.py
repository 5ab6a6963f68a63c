"""A file of another run passes for the venue's own if no replica has its blocks or a note of it.

Trigger: the first file of a trial run is in the store of a venue that was founded again, and whose
archive has aged past it under a release before 0.4.0. Those keep no notes, so this deletes them.
Right: the account's records fail, or lack the trial's deposit. With CONTROL=1 the file is not there.
Shows: whether the records have the trial's deposit
"""

import shutil
import time
from pathlib import Path

from suspects_tools import *
from venue import *

FIRST = "*/history-0/000000/000000000001-000000000100.parquet"


def case(venue: Venue) -> str:
    venue.trader(777)
    stores = [Path(f"{venue.data(n)}.records") for n in range(1, 6)]
    trial = need(until(lambda: list(stores[0].glob(FIRST)), 120), "no records")[0].read_bytes()
    venue.kill(*list(venue.processes))
    for n, store in enumerate(stores, 1):
        shutil.rmtree(venue.data(n))
        shutil.rmtree(store)
    for mark in venue.dir.glob("keys/*.founded-*"):
        mark.unlink()
    venue.start_all("--create")
    venue.market("BTC", 100)
    noise = venue.trader(10_000)

    def has_aged() -> bool:
        churn(venue, noise, 40)
        time.sleep(1)
        return min(int(it.stem) // 2 for it in venue.dir.glob("data-?/archive/*.pages")) > 100

    need(until(has_aged, 240), "the archives did not age")
    venue.kill(*list(venue.processes))
    for n in range(1, 6):
        (venue.data(n) / "archive/recorded").unlink()
    for store in [] if CONTROL else stores:
        next(store.glob(FIRST)).write_bytes(trial)
    venue.start_all()
    shown = until(lambda: noise.cli("records", "show", "--kind", "deposit", must=False), 60) or []
    amounts = [money(it["event"]["transfer"]["amount"]) for it in shown]
    expect(f"whether the records have the trial's deposit ({amounts})", 777 in amounts, False)
    return "the records have no deposit of the trial"


run(case, archive_mib=1)
