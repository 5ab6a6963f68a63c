"""Starts a real cluster with `kestrel up`, for third-party clients to trade on."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import pytest
import requests
import stalls
from eth_account import Account
from hyperliquid.exchange import Exchange

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("KESTREL_BINARY", str(ROOT / "target/release/kestrel"))
T = TypeVar("T")
PATIENCE_S = 120
FIRST_GATEWAY = ("--gateway", "1", "--timeout", str(PATIENCE_S))
"""Tests read there. A read is only sure to show what its own gateway has acknowledged."""


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """The longest go first, so that no worker is left alone with one at the end."""
    longest = {"test_aged", "test_bucket_backups", "test_continuous_backup", "test_records"}
    items.sort(key=lambda it: it.path.stem not in longest)


@pytest.fixture(autouse=True)
def wait_out_stalls() -> Iterator[None]:
    with stalls.waited_out():
        yield


def eventually(look: Callable[[], T | None], seconds: float = 30, gap: float = 0.05) -> T:
    deadline = time.monotonic() + seconds
    while not (found := look()):
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(gap)
    return found


def output_of(line: list[str | Path], **options: Any) -> str:
    def attempt() -> subprocess.CompletedProcess[str]:
        return subprocess.run(line, capture_output=True, text=True, **options)

    # A command that is in doubt would be a new request if it ran again.
    done = stalls.wait_out(
        attempt, lambda it: it.returncode and "in doubt" not in it.stderr and it.stderr
    )
    print(done.stderr, end="", file=sys.stderr)
    done.check_returncode()
    return done.stdout


def freeze(pid: int) -> None:
    """Stops a process, and waits for that. On a busy machine its threads outrun the signal."""

    def runs(thread: Path) -> bool:
        with suppress(FileNotFoundError, ProcessLookupError):
            return (thread / "stat").read_text().rpartition(") ")[2][0] not in "TZX"
        return False

    stalls.begin_faults()
    os.kill(pid, signal.SIGSTOP)
    eventually(lambda: not any(map(runs, Path(f"/proc/{pid}/task").iterdir())), gap=0.001)


@cache
def lease_ports() -> tuple[socket.socket, Iterator[int]]:
    """Takes a run of ports as a local cluster does, until this process ends."""
    for first in range(29_900, 7_399, -100):
        with suppress(OSError), ExitStack() as held:
            guard = held.enter_context(socket.create_server(("127.0.0.1", first + 99)))
            for port in reversed(range(first, first + 99)):
                socket.create_server(("127.0.0.1", port)).close()
            held.pop_all()
            return guard, iter(range(first, first + 99))
    raise RuntimeError("no loopback ports are free")


def free_port() -> int:
    """One that stays free. Any outgoing connection may take a port that the kernel has chosen."""
    return next(lease_ports()[1])


def hold_ports(file: Path, stack: ExitStack) -> None:
    """Keeps other clusters off a venue's ports while it is stopped. Its founder must still run."""
    for port in re.findall(r"http = .*:(\d+)", file.read_text())[:1]:
        stack.enter_context(socket.create_server(("127.0.0.1", int(port) + 98)))


@dataclass
class Venue:
    dir: Path
    urls: list[str]
    wallets: list[dict[str, str]]
    output: Path
    up: int

    @property
    def url(self) -> str:
        return self.urls[0]

    def post(self, path: str, body: Any, **options: Any) -> requests.Response:
        return requests.post(self.url + path, json=body, timeout=30, **options)

    def info(self, **body: Any) -> Any:
        response = self.post("/info", body)
        response.raise_for_status()
        return response.json()

    def exchange(self, wallet: int) -> Any:
        return Exchange(Account.from_key(self.wallets[wallet]["private_key"]), self.url)

    def run(self, *words: str | Path) -> str:
        """Gives a command's output."""
        line = [BINARY, *words, "--cluster", self.dir / "cluster.toml"]
        return output_of(line)

    def command(self, *words: str | Path) -> str:
        return self.run(*words, *FIRST_GATEWAY)

    def key(self, wallet: int) -> Path:
        """The native key file of a wallet's account."""
        return self.dir / f"keys/account-{self.wallets[wallet]['account']}.key"

    def pid(self, node: str) -> int:
        """The id of the newest process of a node such as `replica-3`, as `up` printed it."""
        return int(re.findall(rf"{node} (\d+)", self.output.read_text())[-1])

    def let_marks_last(self) -> None:
        """For an order that is judged in an outage, or before the oracle can have come back."""
        self.command("admin", "limits", "--price-age-ms", "3600000")

    def wait_for_fresh_marks(self) -> None:
        """After an outage, orders are refused until the oracle's next prices."""

        def are_fresh() -> bool:
            answer = self.post("/info", {"type": "kestrelMarks"})
            return answer.ok and all(it["trust"] != "stale" for it in answer.json()["markets"])

        eventually(are_fresh)

    def let_pass(self, seconds: float) -> None:
        """Waits until the venue has closed so many more seconds of blocks, however it stalls."""

        def block_time() -> int:
            answer = self.post("/info", {"type": "l2Book", "coin": "BTC"})
            return int(answer.json()["time"]) if answer.ok else 0

        end = max(eventually(block_time), time.time() * 1_000) + seconds * 1_000
        eventually(lambda: block_time() >= end, seconds + 30)

    def kill(self, node: str) -> None:
        stalls.begin_faults()
        os.kill(self.pid(node), signal.SIGKILL)

    def kill_leader(self) -> None:
        leader = eventually(lambda: self.info(type="kestrelBoundaries")["leader"])
        self.kill(f"replica-{leader}")


@contextmanager
def running(scratch: Path, *flags: str, local_accounts: bool = True) -> Iterator[Venue]:
    """Its marks go stale as soon as a user's do, unless it has no oracle."""
    flags += ("--local-accounts",) * local_accounts
    folder, output = scratch / "data", scratch / "output"
    with output.open("w") as file:
        up = subprocess.Popen([BINARY, "up", "--dir", folder, *flags], stdout=file)
    try:
        eventually(lambda: "Ctrl-C" in output.read_text() or up.poll() is not None, 120)
        venue = Venue(
            folder,
            json.loads((folder / "endpoints.json").read_text())["all_http"],
            json.loads((folder / "accounts.json").read_text()),
            output,
            up.pid,
        )
        if "--no-oracle" in flags:
            venue.let_marks_last()
        yield venue
    finally:
        up.send_signal(signal.SIGINT)
        assert up.wait(30) == 0
        shutil.rmtree(folder)


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    """Each test has its own, so that no test inherits another's outage."""
    with running(tmp_path_factory.mktemp("venue")) as venue:
        yield venue
