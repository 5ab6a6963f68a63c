"""A maker's modifies and nonces."""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from conftest import BINARY, Venue, eventually, freeze
from test_guards import signed
from test_tokens import sockets_of
from trading import now

GTC = {"limit": {"tif": "Gtc"}}


def status(response: Any) -> Any:
    return response["response"]["data"]["statuses"][0]


def test_a_modify_is_one_operation_and_takes_no_liquidity(venue: Venue) -> None:
    maker, other = venue.exchange(0), venue.exchange(1)
    ask = status(other.order("ETH", False, 0.1, 2505, GTC))["resting"]["oid"]
    oid = status(maker.order("ETH", True, 0.1, 2490, GTC))["resting"]["oid"]
    assert "Post only" in status(maker.modify_order(oid, "ETH", True, 0.1, 2505, GTC))["error"]
    unfit = status(maker.modify_order(oid, "ETH", False, 0.1, 2510, GTC))
    assert "only the price" in unfit["error"]
    assert status(maker.modify_order(oid, "ETH", True, 0.2, 2504, GTC)) == {"resting": {"oid": oid}}
    assert venue.info(type="userFills", user=maker.wallet.address) == []
    assert status(maker.cancel("ETH", oid)) == status(other.cancel("ETH", ask)) == "success"
    assert "canceled" in status(maker.modify_order(oid, "ETH", True, 0.2, 2504, GTC))["error"]
    # The engine found that out. A gateway that looked first would lose a block, and send no modify.
    last = venue.info(type="kestrelHistory", stream={"account": 1}, after=0)[-1]
    assert f"'gone': {{'id': {oid}}}" in str(last)


def test_no_nonce_from_the_future_locks_a_signer_out(venue: Venue) -> None:
    key, start = venue.wallets[2]["private_key"], now()

    def runs(nonce: int) -> bool:
        response = venue.post("/exchange", signed(key, {"type": "noop"}, nonce))
        return bool(response.json()["status"] == "ok")

    nonces = [*range(start + 3_600_000, start + 3_600_140), *range(start - 200, start)]
    with ThreadPoolExecutor(20) as pool:
        # In rounds, since a nonce that 128 others overtake is rightly refused.
        for at in range(0, len(nonces), 20):
            assert all(pool.map(runs, nonces[at : at + 20]))
    assert runs(now())


def test_a_gateway_that_stalls_pulls_no_quotes_before_their_lease_ends(venue: Venue) -> None:
    words: list[str | Path] = ["cancel-on-disconnect", "--within-ms", "60000", "--gateway", "2"]
    words += ["--key", venue.key(7), "--cluster", venue.dir / "cluster.toml"]

    def quotes() -> Any:
        return venue.info(type="openOrders", user=venue.wallets[7]["address"])

    with subprocess.Popen([BINARY, *words], stdout=subprocess.PIPE) as guard:
        try:
            assert guard.stdout and b"armed" in guard.stdout.readline()
            venue.command("quote", "BTC", "--bid", "0.1@60000", "--key", venue.key(7))
            before = sockets_of(guard.pid)
            freeze(venue.pid("gateway-2"))
            eventually(lambda: sockets_of(guard.pid) - before)
            os.kill(venue.pid("gateway-2"), signal.SIGCONT)
            eventually(lambda: not before & sockets_of(guard.pid))
            venue.let_pass(1)
            assert len(quotes()) == 1
        finally:
            guard.kill()
    eventually(lambda: not quotes())
