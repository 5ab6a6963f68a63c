"""Two frameworks trade by themselves, from their market data. `bots/run` runs this."""

import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bot_processes import BOTS, FRAMEWORKS, Command, freqtrade
from conftest import Venue, eventually
from trading import IOC, rest


@contextmanager
def bot(folder: Path, command: Command) -> Iterator[Path]:
    """Runs one until it is interrupted, and gives its log."""
    with (folder / "log").open("w") as log:
        process = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
    try:
        yield folder / "log"
        process.send_signal(signal.SIGINT)
        process.wait(60)
    finally:
        process.kill()
        print((folder / "log").read_text())


def sides(venue: Venue, wallet: int) -> list[str]:
    """Those of its fills. Others trade meanwhile, so that every candle has volume."""
    maker = venue.exchange(0)
    rest(maker, "ETH", True, 1, [2499])
    rest(maker, "ETH", False, 1, [2501])
    venue.exchange(1).order("ETH", True, 0.01, 2501, IOC)
    time.sleep(1)
    fills = venue.info(type="userFills", user=venue.wallets[wallet]["address"])
    return sorted(it["side"] for it in fills)


def test_nautilus_buys_quotes_and_leaves_nothing(venue: Venue, tmp_path: Path) -> None:
    user, key = venue.wallets[2]["address"], venue.wallets[2]["private_key"]
    assert sides(venue, 2) == []
    with bot(tmp_path, [FRAMEWORKS, BOTS / "nautilus_tester.py", venue.url, key]) as log:
        eventually(lambda: sides(venue, 2) == ["B"], 90)
        eventually(lambda: len(venue.info(type="openOrders", user=user)) == 2)
        eventually(lambda: "Bar" in log.read_text().partition("OrderFilled")[2], 90)
    assert sides(venue, 2) == ["A", "B"]
    assert venue.info(type="openOrders", user=user) == []


def test_freqtrade_opens_and_closes_a_position(venue: Venue, tmp_path: Path) -> None:
    with bot(tmp_path, freqtrade(venue.url, venue.wallets[3], tmp_path, "InAndOut")):
        eventually(lambda: set(sides(venue, 3)) == {"A", "B"}, 180)
