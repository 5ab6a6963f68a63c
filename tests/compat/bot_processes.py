"""Starts the bots in `bots/`, each on another third-party client."""

import json
import os
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import IO, Any

from conftest import ROOT, Venue

BOTS = Path(__file__).parent / "bots"
# Where `bots/run` installs the clients.
TOOLS = ROOT / "target/bots"
FRAMEWORKS = TOOLS / "frameworks/bin/python"
Command = list[str | Path]


def freqtrade(url: str, wallet: dict[str, str], folder: Path, strategy: str) -> Command:
    urls = {"api": {"public": url, "private": url, "ws": {"public": f"ws{url[4:]}/ws"}}}
    pricing = {"price_side": "other", "use_order_book": True}
    # Without `fiat_display_currency`, Telegram or a remote pair list, it goes nowhere else.
    config: dict[str, Any] = {
        "dry_run": False,
        "initial_state": "running",
        "trading_mode": "futures",
        "margin_mode": "isolated",
        "max_open_trades": 1,
        "stake_currency": "USDC",
        "stake_amount": 250,
        "entry_pricing": pricing,
        "exit_pricing": pricing,
        "pairlists": [{"method": "StaticPairList"}],
        "exchange": {
            "name": "hyperliquid",
            "walletAddress": wallet["address"],
            "privateKey": wallet["private_key"],
            "pair_whitelist": ["ETH/USDC:USDC"],
            "ccxt_config": {"urls": urls},
        },
    }
    (folder / "config.json").write_text(json.dumps(config))
    (folder / "user_data").mkdir()
    return [FRAMEWORKS, "-m", "freqtrade", "trade", "--strategy-path", BOTS, "-s", strategy]


def command_of(name: str, url: str, wallet: dict[str, str], folder: Path) -> Command:
    if name == "freqtrade":
        return freqtrade(url, wallet, folder, "Commanded")
    programs: dict[str, Command] = {
        "sdk": [sys.executable, BOTS / "sdk_bot.py"],
        "ccxt": [sys.executable, BOTS / "ccxt_bot.py"],
        "nktkas": [os.environ.get("BOTS_NODE", "node"), BOTS / "nktkas/bot.js"],
        "rust": [TOOLS / "rust/debug/rust-sdk-bot"],
        "hummingbot": [TOOLS / "hummingbot/bin/python", BOTS / "hummingbot_bot.py"],
        "nautilus": [FRAMEWORKS, BOTS / "nautilus_bot.py"],
    }
    return [*programs[name], url, wallet["address"], wallet["private_key"]]


def number(value: object) -> Decimal:
    """Without the noise of a client's floats."""
    return round(Decimal(str(value)), 8).normalize()


@dataclass
class Books:
    """Each live order's size and price, each order's filled size and value, and the position."""

    orders: dict[int, tuple[Decimal, Decimal]]
    fills: dict[int, tuple[Decimal, Decimal]]
    position: Decimal

    @staticmethod
    def of(orders: list[Any], fills: list[Any], position: object) -> "Books":
        sums: dict[int, tuple[Decimal, Decimal]] = defaultdict(lambda: (Decimal(), Decimal()))
        for oid, size, price in fills:
            filled, value = sums[int(oid)]
            sums[int(oid)] = filled + number(size), value + number(size) * number(price)
        live = {int(oid): (number(size), number(price)) for oid, size, price in orders}
        return Books(live, dict(sums), number(position))


@dataclass
class Bot:
    name: str
    user: str
    process: subprocess.Popen[str]
    commands: IO[str]
    log: Path

    def send(self, command: str) -> None:
        print(command, file=self.commands, flush=True)

    def own_books(self) -> Books | None:
        assert self.process.poll() is None, f"{self.name} has stopped; see {self.log}"
        told = re.findall(r"BOOKS (\{.*\})\n", self.log.read_text())
        return Books.of(**json.loads(told[-1])) if told else None

    def books_at(self, venue: Venue) -> Books:
        reads = ["openOrders", "userFills", "clearinghouseState"]
        orders, fills, state = (venue.info(type=it, user=self.user) for it in reads)
        return Books.of(
            [(it["oid"], it["sz"], it["limitPx"]) for it in orders],
            [(it["oid"], it["sz"], it["px"]) for it in fills],
            sum(Decimal(it["position"]["szi"]) for it in state["assetPositions"]),
        )


@contextmanager
def started(name: str, url: str, wallet: dict[str, str], folder: Path) -> Iterator[Bot]:
    folder.mkdir()
    command, pipe = command_of(name, url, wallet, folder), subprocess.PIPE
    with (folder / "log").open("w") as log:
        process = subprocess.Popen(
            command, cwd=folder, stdin=pipe, stdout=log, stderr=log, text=True
        )
    assert process.stdin
    try:
        yield Bot(name, wallet["address"], process, process.stdin, folder / "log")
    finally:
        process.kill()
        process.wait()
