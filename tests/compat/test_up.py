"""`kestrel up`, and what its gateways show to whom."""

import os
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import requests
from conftest import BINARY, eventually, freeze, hold_ports, running
from test_makers import REPLICAS, frozen


def test_a_first_start_that_is_interrupted_can_be_repeated(tmp_path: Path) -> None:
    file = tmp_path / "data/cluster.toml"
    with ExitStack() as held:
        with subprocess.Popen([BINARY, "up", "--dir", tmp_path / "data"]) as first:
            while not file.exists():
                assert first.poll() is None
            hold_ports(file, held)
            first.send_signal(signal.SIGINT)
        venue = held.enter_context(running(tmp_path))
        assert len(venue.info(type="allMids")) == 3


def test_its_oracle_makes_the_marks_fresh_again_after_an_outage(tmp_path: Path) -> None:
    with running(tmp_path) as venue:
        with frozen(venue, *REPLICAS):
            time.sleep(6)
        after = venue.info(type="l2Book", coin="BTC")["time"]

        def is_fresh(mark: Any) -> bool:
            return bool(mark["trust"] == "fresh" and mark["mark_time"] > after)

        eventually(lambda: all(map(is_fresh, venue.info(type="kestrelMarks")["markets"])))


def test_abort_messages_are_hidden_from_a_proxy_and_accounts_by_default(tmp_path: Path) -> None:
    with running(tmp_path, "--traffic") as venue:

        def overview(**headers: str) -> str:
            return requests.get(venue.url + "/console/overview", headers=headers, timeout=30).text

        eventually(lambda: "asked to abort" in overview(), 120)
        assert "asked to abort" not in overview(Via="proxy")

        # A gateway without flags takes the place of the first, while `up` cannot restart it.
        files = ["--cluster", str(venue.dir / "cluster.toml")]
        freeze(venue.up)
        venue.kill("gateway-1")
        eventually(lambda: not is_ready(venue.url))
        with subprocess.Popen([BINARY, "gateway", "--id", "1", *files]) as other:
            try:
                eventually(lambda: is_ready(venue.url))
                question = {"type": "openOrders", "user": venue.wallets[0]["address"]}
                assert venue.post("/info", question).status_code == 403
            finally:
                other.kill()
                os.kill(venue.up, signal.SIGCONT)


def test_by_default_only_the_token_in_its_urls_reads_accounts(tmp_path: Path) -> None:
    with running(tmp_path, local_accounts=False) as venue:
        venue.exchange(0).order("ETH", True, 1, 2000, {"limit": {"tif": "Gtc"}})
        question = {"type": "openOrders", "user": venue.wallets[0]["address"]}
        assert len(venue.info(**question)) == 1 and is_ready(venue.url)
        # This is all that a plain proxy's request looks like.
        bare = venue.url.split("/t/")[0]
        assert requests.post(bare + "/info", json=question, timeout=30).status_code == 403


def is_ready(url: str) -> bool:
    try:
        return requests.get(url + "/readyz", timeout=30).ok
    except requests.ConnectionError:
        return False
