"""Records and judges HTTP and WebSocket clients during a benchmark's load and faults.

    kestrel bench scenarios/chaos.toml --beside "python tests/compat/beside.py"

They open accounts of their own, and trade with the load's makers in its last market.
"""

import argparse
import json
import os
import pickle
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from random import Random
from typing import Any

from chaos_clients import ask
from chaos_record import Record, Setting
from chaos_rules import RULES
from chaos_run import read_the_end, recording
from conftest import BINARY, eventually
from eth_account import Account

TRADERS = 12
READ_BACK_S = 20
"""Several faults long, and well inside the 100 s that a local archive holds at peak load."""


def command(*words: str | Path) -> Any:
    """The first line of a command's output, or nothing if it failed, as it may in an outage."""
    done = subprocess.run([BINARY, *words, "--json"], stdout=subprocess.PIPE, text=True)
    return done.returncode == 0 and json.loads(done.stdout.splitlines()[-1])


def persist(attempt: Callable[[], Any]) -> Any:
    return eventually(attempt, 120)


def gateway_urls(scratch: Path) -> list[str]:
    """Each gateway's address. Those beyond loopback use TLS, and the operator's token."""
    file = Path(os.environ["KESTREL_CLUSTER"])
    cluster, operator = (
        tomllib.loads(file.read_text()),
        ("--key", file.parent / "keys/operator.key"),
    )
    (authority := scratch / "authority.pem").write_text(cluster["authority"])
    os.environ["REQUESTS_CA_BUNDLE"] = os.environ["WEBSOCKET_CLIENT_CA_BUNDLE"] = str(authority)
    addresses = [it["http"] for it in cluster["gateway"]]
    if all(it.startswith("127.") for it in addresses):
        return [f"http://{it}" for it in addresses]
    return [it.rstrip("/") for it in persist(lambda: command("token", "new", *operator))["urls"]]


def open_wallet(urls: list[str], scratch: Path) -> Any:
    key = Account.create()
    file = scratch / f"{key.address}.key"
    owners = ("--owner", key.address, "--new-key", file)
    if not command("admin", "open-account", *owners, "--deposit", "1000000000"):
        return None
    account = tomllib.loads(file.read_text())["account"]
    return {"account": account, "address": key.address, "private_key": key.key.hex(), "file": file}


def set_up(scratch: Path) -> Setting:
    urls = gateway_urls(scratch)
    manager, *wallets = (persist(lambda: open_wallet(urls, scratch)) for _ in range(1 + TRADERS))
    terms = {"manager": manager["account"], "band_ppm": 0, "anyone_may_trade": False}
    deploy = ("program", "deploy", "--example", "vault", json.dumps(terms))
    vault = persist(lambda: command(*deploy, "--key", manager["file"]))["program"]
    market = len(ask(urls, type="meta")["universe"]) - 1
    return Setting(
        urls, wallets, vault, market, Decimal(1), Decimal("0.01"), (997, 1003), Decimal(1)
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record", type=Path, help="also save the record here, as a pickle")
    parser.add_argument("--told", type=Path, help="also save the streams, for chaos_permanent.py")
    parser.add_argument("--ready", type=Path, help="make this file once set up: --beside-ready")
    parser.add_argument("--seed", type=int, default=1, help="fixes the choice of actions")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        record = Record(set_up(Path(scratch)))
        try:
            with recording(record, Random(args.seed), READ_BACK_S):
                if args.ready:
                    args.ready.touch()
                for line in sys.stdin:
                    start, end = line.split()
                    record.outages.append(((int(start) + 1) / 1000, int(end) / 1000))
            persist(lambda: command("admin", "halt", str(record.setting.market)))
            read_the_end(record)
        finally:
            if args.record:
                args.record.write_bytes(pickle.dumps(record))
    if args.told:
        items = (it for stream in record.histories[0].values() for it in stream)
        args.told.write_text("".join(f"{json.dumps(it)}\n" for it in items))
    breaches = {rule.__name__: list(rule(record)) for rule in RULES}
    for name, lines in breaches.items():
        for line in lines[:5]:
            print(f"HTTP violation of {name}: {line[:2000]}")
    print(f"HTTP: {record.summary()}; {sum(map(len, breaches.values()))} violations")
    return any(breaches.values())


if __name__ == "__main__":
    sys.exit(main())
