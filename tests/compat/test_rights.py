"""What a revoked token, a trader, a lone wallet and a dead maker can do on default gateways."""

import json
import os
import re
import secrets
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import ccxt
import pytest
import requests
from conftest import BINARY, ROOT, Venue, eventually, freeze, running
from eth_account import Account
from hyperliquid.exchange import Exchange
from hyperliquid.utils.error import ServerError
from hyperliquid.utils.signing import sign_l1_action, sign_withdraw_from_bridge_action
from test_guards import buy, signed
from test_makers import frozen
from test_privacy import new_token, prices, run
from trading import GTC, IOC, now, rest, status


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    with running(tmp_path_factory.mktemp("venue"), local_accounts=False) as venue:
        yield venue


def command(venue: Venue, *words: str | Path) -> Any:
    return json.loads(venue.command(*words, "--json").splitlines()[-1])


def send(url: str, body: Any) -> requests.Response:
    return requests.post(url.rstrip("/") + "/exchange", json=body, timeout=30)


def bound(key: str, action: Any, address: str) -> dict[str, Any]:
    nonce = now()
    signature = sign_l1_action(Account.from_key(key), action, address, nonce, None, False)
    return {"action": action, "nonce": nonce, "signature": signature, "vaultAddress": address}


def owner_url(venue: Venue, key: str, gateway: int = 0) -> str:
    """A base URL with a new owner token, for which a wallet needs nothing but its key."""
    bare = re.sub("/t/.*", "", venue.urls[gateway])
    name = requests.post(bare + "/info", json={"type": "kestrelVenue"}, timeout=30).json()
    action = {"type": "kestrelNewToken", "secret": secrets.token_hex(32), "owner": True}
    made = send(bare, bound(key, action, name["address"])).json()
    return f"{bare}/t/{made['response']['data']['token']}/"


def test_a_revoked_token_only_cancels_and_settles_resends(venue: Venue) -> None:
    key, token = venue.wallets[0]["private_key"], new_token(venue, 0)
    order = signed(key, buy("2000"), now())
    first = send(token["urls"][0], order).json()
    run(venue, 0, "token", "revoke", str(token["id"]))
    oid = status(first)["resting"]["oid"]
    wire = buy("2001")["orders"][0]
    actions = [
        buy("2001"),
        {"type": "modify", "oid": oid, "order": wire},
        {"type": "updateLeverage", "asset": wire["a"], "isCross": True, "leverage": 2},
        {"type": "scheduleCancel"},
        {"type": "kestrelCall", "program": 11, "gasLimit": 100_000, "lateGasLimit": 0},
    ]
    bodies = [signed(key, action, now() + at) for at, action in enumerate(actions)]
    for url in token["urls"]:
        eventually(lambda: requests.post(url + "info", json={}).status_code == 401)  # noqa: B023
        assert [send(url, body).status_code for body in bodies] == [401] * len(bodies)
        assert send(url, order).json() == first
    assert prices(venue, 0) == ["2000.0"]

    cancel = {"type": "cancel", "cancels": [{"a": wire["a"], "o": oid}]}
    assert status(send(token["urls"][1], signed(key, cancel, now())).json()) == "success"
    assert "resting" in send(new_token(venue, 0)["urls"][0], bodies[0]).text, "no nonce was spent"


def test_a_gateway_that_was_frozen_takes_no_order_with_a_token_revoked_meanwhile(
    venue: Venue,
) -> None:
    venue.let_marks_last()
    key = venue.wallets[1]["private_key"]
    for _ in range(3):
        token, sessions = new_token(venue, 1), [requests.Session() for _ in range(8)]

        def post(at: int, action: Any) -> int:
            body, url = signed(key, action, now() + at), token["urls"][1]  # noqa: B023
            return sessions[at].post(url + "exchange", json=body, timeout=30).status_code  # noqa: B023

        assert {post(at, buy("0")) for at in range(8)} == {200}
        with ThreadPoolExecutor(8) as pool:
            with frozen(venue, "gateway-2"):
                time.sleep(1.5)
                run(venue, 1, "token", "revoke", str(token["id"]))
                answers = pool.map(post, range(8), [buy("2000")] * 8)
                time.sleep(0.3)
            assert 200 not in list(answers)
    assert prices(venue, 1) == []


def test_an_account_can_refuse_all_that_is_not_signed_for_this_venue(venue: Venue) -> None:
    key, token = venue.wallets[2]["private_key"], new_token(venue, 2)
    earlier = signed(key, buy("2000"), now())
    first = send(venue.url, earlier).json()
    run(venue, 2, "permission", "deny", "unbound-actions")
    listed = json.loads(run(venue, 2, "permission", "list", "--json"))
    assert listed == {"allowed": [], "address": token["address"]}

    elsewhere = signed(key, buy("2001"), now())
    # The first has the operator's token.
    for url in (venue.url, *token["urls"]):
        assert "signed for this venue" in send(url, elsewhere).json()["response"]
        assert send(url, earlier).json() == first
        assert send(url, elsewhere | {"vaultAddress": token["address"]}).json()["status"] == "err"
    sdk = Exchange(Account.from_key(key), venue.url, vault_address=token["address"])
    (oid,) = rest(sdk, "ETH", True, 1, [2002])
    assert sdk.modify_order(oid, "ETH", True, 1, 2003, GTC)["status"] == "ok"
    history = venue.info(type="historicalOrders", user=token["address"])
    assert "2001.0" not in [it["order"]["limitPx"] for it in history]
    assert prices(venue, 2) == ["2003.0", "2000.0"]

    run(venue, 2, "permission", "allow", "unbound-actions")
    assert "resting" in send(venue.url, elsewhere).text


def test_a_traders_key_gives_away_no_holding_in_an_old_vault(venue: Venue, tmp_path: Path) -> None:
    account, other = (int(venue.wallets[it]["account"]) for it in (3, 4))
    owner, bot = ["--key", str(venue.key(3))], tmp_path / "bot.key"
    made = subprocess.check_output(
        [BINARY, "key", "new", bot, "--account", str(account)], text=True
    )
    command(venue, "key", "add", made.strip(), *owner)
    code = ROOT / "crates/programs/examples/wasm/vault-0.3.wasm"
    terms = json.dumps({"manager": account, "band_ppm": 50_000, "anyone_may_trade": False})
    deployed = command(
        venue, "program", "deploy", "--code", code, "--example", "vault", terms, *owner
    )
    vault = str(deployed["program"])

    def call(words: Any, *flags: str | Path) -> subprocess.CompletedProcess[str]:
        line: list[str | Path] = ["program", "call", vault, "--example", "vault", json.dumps(words)]
        line += [*flags, "--cluster", venue.dir / "cluster.toml"]
        return subprocess.run([BINARY, *line], capture_output=True, text=True, check=False)

    deposit = call({"deposit": {"amount": 90 * 10**6, "min_shares": 1}}, "--spend", "90", *owner)
    assert deposit.returncode == 0, deposit
    pledge = {"pledge": {"lender": other, "shares": 1_000}}
    refused = call(pledge, "--key", bot)
    assert refused.returncode != 0 and "kestrel permission" in refused.stdout + refused.stderr
    command(venue, "permission", "allow", "trader-calls", vault, *owner)
    assert f"trader-calls {vault}" in run(venue, 3, "permission", "list")
    assert call(pledge, "--key", bot).returncode == 0


def test_a_wallet_that_alone_owns_its_account_reads_trades_and_withdraws(venue: Venue) -> None:
    wallet = Account.create()
    opened = command(venue, "admin", "open-account", "--owner", wallet.address, "--deposit", "5000")
    sdk, key = Exchange(wallet, opened["urls"][0]), wallet.key.hex()
    (oid,) = rest(sdk, "ETH", True, 1, [2000])
    assert status(sdk.cancel("ETH", oid)) == "success"

    url, other = (owner_url(venue, key, gateway) for gateway in (0, 1))
    sdk = Exchange(wallet, url)
    assert sdk.withdraw_from_bridge(1000.5, wallet.address)["status"] == "ok"
    client = ccxt.hyperliquid({"walletAddress": wallet.address, "privateKey": key})
    client.urls["api"] = {"public": url, "private": url}
    client.withdraw("USDC", 100, wallet.address)
    action = {"type": "withdraw3", "destination": wallet.address, "amount": "10", "time": now()}
    bare = re.sub("/t/.*", "", url)
    assert send(bare, bound(key, action, opened["address"])).json()["status"] == "ok"

    typed = dict(action, time=now())
    signature = sign_withdraw_from_bridge_action(wallet, typed, False)
    body = {"action": typed, "nonce": typed["time"], "signature": signature}
    # Whoever has seen it must not be able to make it count again, or without a token.
    assert send(bare, body | {"vaultAddress": opened["address"]}).json()["status"] == "err"
    assert send(bare, body).status_code == 401
    assert [send(it, body).json()["status"] for it in (url, other)] == ["ok", "ok"]
    assert send(url, body | {"nonce": typed["time"] + 1}).json()["status"] == "err"
    for amount, destination in [(1, Account.create().address), (0, None), (-1, None), (9e3, None)]:
        assert sdk.withdraw_from_bridge(amount, destination or wallet.address)["status"] == "err"
    assert "for withdrawal" in sdk.withdraw_from_bridge(4000, wallet.address)["response"]
    assert float(sdk.info.user_state(wallet.address)["withdrawable"]) == 3879.5


def test_a_wallet_that_only_trades_withdraws_nothing(venue: Venue) -> None:
    agent = Account.create()
    run(venue, 5, "key", "add", agent.address)
    url = json.loads(run(venue, 5, "token", "new", "--owner", "--json"))["urls"][0]
    answer = Exchange(agent, url).withdraw_from_bridge(10, agent.address)
    assert answer["status"] == "err" and "may not" in answer["response"]


def test_the_operator_can_give_a_wallets_account_a_token_and_a_key_file(
    venue: Venue, tmp_path: Path
) -> None:
    wallet, file = Account.create(), tmp_path / "owner.key"
    opened = command(venue, "admin", "open-account", "--owner", wallet.address, "--deposit", "50")
    account = str(opened["events"][0]["account_opened"])
    token = command(venue, "admin", "grant-token", account)
    assert Exchange(wallet, token["urls"][0]).info.open_orders(wallet.address) == []
    public = subprocess.check_output([BINARY, "key", "new", file, "--account", account], text=True)
    command(venue, "admin", "grant-owner", account, public.strip())
    assert command(venue, "token", "list", "--key", file) == [opened["id"], token["id"]]
    command(venue, "withdraw", "50", "--key", file)
    for words in (["admin", "grant-token", account], ["key", "revoke", "3", "--key", str(file)]):
        with pytest.raises(subprocess.CalledProcessError):
            command(venue, *words)


def test_no_taker_hits_a_maker_that_died_during_an_outage(venue: Venue, tmp_path: Path) -> None:
    venue.let_marks_last()
    venue.command("admin", "hold-takers", "SOL", "off")
    taker, log = Exchange(venue.exchange(7).wallet, venue.urls[1], timeout=30), tmp_path / "log"
    line: list[str | Path] = ["cancel-on-disconnect", "--within-ms", "60000", "--gateway", "1"]
    line += ["--key", venue.key(6), "--cluster", venue.dir / "cluster.toml"]
    with log.open("w") as file, ExitStack() as stack:
        guard = subprocess.Popen([BINARY, *line], stdout=file, stderr=file)
        stack.callback(guard.wait)
        stack.callback(guard.kill)
        eventually(lambda: "armed" in log.read_text())
        rest(venue.exchange(6), "SOL", False, 1, [150])
        for pid in (venue.pid(f"replica-{number}") for number in (1, 2, 3)):
            freeze(pid)
            stack.callback(os.kill, pid, signal.SIGCONT)
        time.sleep(3)
        guard.kill()
        time.sleep(1)

    # The other gateway gets this as soon as it has a leader.
    end = time.monotonic() + 60
    while True:
        with suppress(ServerError):
            answer = taker.order("SOL", True, 1, 150, IOC)
            break
        assert time.monotonic() < end
    assert "could not immediately match" in status(answer)["error"]
    assert prices(venue, 6) == []
