"""Starts a real cluster with `kestrel up`, for third-party clients to trade on."""

import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import pytest
import requests
from eth_account import Account
from hyperliquid.exchange import Exchange

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("KESTREL_BINARY", str(ROOT / "target/release/kestrel"))
T = TypeVar("T")


def eventually(look: Callable[[], T | None], seconds: float = 30) -> T:
    deadline = time.monotonic() + seconds
    while not (found := look()):
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(0.05)
    return found


@dataclass
class Venue:
    dir: Path
    urls: list[str]
    wallets: list[dict[str, str]]
    pids: dict[int, int]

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

    def kill_leader(self) -> None:
        leader = eventually(lambda: self.info(type="kestrelBoundaries")["leader"])
        os.kill(self.pids.pop(leader), signal.SIGKILL)


@pytest.fixture(scope="module")
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    scratch = tmp_path_factory.mktemp("venue")
    folder, output = scratch / "data", scratch / "output"
    with output.open("w") as file:
        up = subprocess.Popen([BINARY, "up", "--dir", folder], stdout=file)
    try:
        eventually(lambda: "Ctrl-C" in output.read_text() or up.poll() is not None, 120)
        pids = re.findall(r"replica-(\d+) (\d+)", output.read_text())
        yield Venue(
            folder,
            json.loads((folder / "endpoints.json").read_text())["all_http"],
            json.loads((folder / "accounts.json").read_text()),
            {int(replica): int(pid) for replica, pid in pids},
        )
    finally:
        up.send_signal(signal.SIGINT)
        assert up.wait(30) == 0
        subprocess.run(["rm", "-rf", folder], check=True)
