"""Fails unless every gateway of the venue in a folder answers a bot's reads over HTTP."""

import json
import re
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

KINDS = [
    *("meta", "metaAndAssetCtxs", "allMids", "l2Book", "clearinghouseState", "openOrders"),
    *("historicalOrders", "orderStatus", "userFills", "userFunding", "userNonFundingLedgerUpdates"),
]
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def read(address: str, body: bytes) -> None:
    """A busy machine may fail a read for a moment."""
    deadline = time.monotonic() + 60
    while True:
        try:
            DIRECT.open(f"http://{address}/info", body, 60).close()
            return
        except urllib.error.HTTPError as error:
            if error.code != 503 or time.monotonic() > deadline:
                sys.exit(f"{body!r} got {error.code}: {error.read()!r}")


folder = Path(sys.argv[1])
user = json.loads((folder / "accounts.json").read_text())[0]["address"]
for address in re.findall(r'http = "(.*)"', (folder / "cluster.toml").read_text()):
    for kind in KINDS:
        question = {"type": kind, "user": user, "coin": "BTC", "oid": "0x" + "f" * 32}
        read(address, json.dumps(question).encode())
