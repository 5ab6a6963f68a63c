"""Deposits into the vault of `kestrel up`: a dry run, the call, and its receipt.

Usage: python examples/vault_deposit.py kestrel-data 250   (needs hyperliquid-python-sdk)
"""

import json
import sys
import time
from decimal import Decimal
from pathlib import Path

from eth_account import Account
from hyperliquid.api import API
from hyperliquid.utils.signing import get_timestamp_ms, sign_l1_action

folder, amount = Path(sys.argv[1]), sys.argv[2]
endpoints = json.loads((folder / "endpoints.json").read_text())
wallet = Account.from_key(json.loads((folder / "accounts.json").read_text())[1]["private_key"])
api = API(endpoints["http"])

# `kestrel program schema` shows the JSON that a program takes. Money is in millionths.
deposit = {"deposit": {"amount": str(int(Decimal(amount) * 1_000_000)), "min_shares": 1}}
call = {
    "program": endpoints["vault"],
    "args": deposit,
    "gasLimit": 150_000,
    "lateGasLimit": 150_000,
    "spend": amount,
}
trial = api.post("/info", {"type": "kestrelDryRun", "user": wallet.address, "call": call})
print(f"dry run: {trial['gas']} gas, {trial['lateGas']} of it late")

# A call that spends signs the account's own address, which makes it void on any other venue.
address = api.post("/info", {"type": "kestrelAccount", "user": wallet.address})["address"]
action, nonce = {"type": "kestrelCall", **call}, get_timestamp_ms()
signature = sign_l1_action(wallet, action, address, nonce, None, False)
body = {"action": action, "nonce": nonce, "signature": signature, "vaultAddress": address}
sent = api.post("/exchange", body)
if sent["status"] != "ok":
    sys.exit(sent["response"])

ask = {"type": "kestrelReceipt", "user": wallet.address, "call": sent["response"]["data"]["call"]}
while (receipt := api.post("/info", ask))["status"] == "queued":
    time.sleep(0.2)
if receipt["status"] != "committed":
    sys.exit(f"the call failed: {receipt}")
shares = receipt["result"]["shares"]
print(f"committed at boundary {receipt['settledBoundary']}: {shares} shares, fee {receipt['fee']}")
