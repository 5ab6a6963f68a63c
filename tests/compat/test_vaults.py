"""A vault with fees, through the SDK and the command line."""

import json
import re
from typing import Any

import pytest
import requests
from conftest import Venue
from eth_account import Account
from hyperliquid.exchange import Exchange
from hyperliquid.utils.error import ClientError
from test_guards import signed
from test_rights import command, send
from test_self_service import Customer, venue
from trading import now

__all__ = ["venue"]


def deploy(venue: Venue, example: str, terms: Any) -> tuple[str, str]:
    words = ("program", "deploy", "--example", example, json.dumps(terms))
    number = command(venue, *words)["program"]
    return str(number), venue.info(type="kestrelProgram", program=number)["address"]


def new_vault(venue: Venue) -> tuple[str, str]:
    terms = {"manager": 1, "band_ppm": 50000, "anyone_may_trade": False}
    return deploy(venue, "vault", {**terms, "fees": {"performance_ppm": 200000}})


def ask(url: str, **body: Any) -> requests.Response:
    return requests.post(url.rstrip("/") + "/info", json=body, timeout=30)


def test_a_wallet_deposits_reads_only_its_own_holding_and_withdraws(venue: Venue) -> None:
    ann, bob, (number, vault) = Customer(venue), Customer(venue), new_vault(venue)
    assert ann.sdk.info.user_vault_equities(ann.user) == []
    assert ann.sdk.vault_usd_transfer(vault, True, 1000 * 10**6)["status"] == "ok"
    command(venue, "admin", "deposit", number, "100")
    [held] = ann.sdk.info.user_vault_equities(ann.user)
    assert (held["vaultAddress"], held["equity"]) == (vault, "1079.999999")

    action = {"type": "vaultTransfer", "vaultAddress": vault, "isDeposit": True, "usd": 10**8}
    once = signed(bob.key, action, now())
    first = send(bob.url, once).json()
    assert first["status"] == "ok" and send(bob.url, once).json() == first
    assert round(bob.money()) == 4900
    assert bob.sdk.info.user_vault_equities(bob.user)[0]["lockedUntilTimestamp"] > now()
    assert "lock-up" in bob.sdk.vault_usd_transfer(vault, False, 10**6)["response"]

    bare, details = re.sub("/t/.*", "", venue.url), {"type": "vaultDetails", "vaultAddress": vault}
    public = ask(bare, **details).json()
    assert (public["leaderCommission"], public["followers"]) == (0.2, [])
    assert ask(ann.url, **details, user=ann.user).json()["maxWithdrawable"] == 1079.999999
    assert ask(bob.url, **details, user=bob.user).json()["maxWithdrawable"] == 0
    for url in (bare, bob.url):
        assert ask(url, **details, user=ann.user).status_code == 403
        assert ask(url, type="userVaultEquities", user=ann.user).status_code == 403

    assert ann.sdk.vault_usd_transfer(vault, False, 2000 * 10**6)["status"] == "err"
    assert ann.sdk.vault_usd_transfer(vault, False, 1080 * 10**6)["status"] == "ok"
    assert (round(ann.money()), ann.sdk.info.user_vault_equities(ann.user)) == (5080, [])

    command(venue, "vault", "lower-fees", number, "--performance", "5%")
    assert command(venue, "vault", "show", number)["performance_ppm"] == 50000
    [fee] = command(venue, "account")["vaults"]
    command(venue, "viewer", "add", "2")
    as_viewer = ("--key", venue.dir / "keys/account-2.key")
    assert "vaults" not in command(venue, "account", "1", *as_viewer)
    assert command(venue, "vault", "withdraw", number, "--all")["amount"] == fee["value"]
    assert round(int(fee["value"]) / 10**6) == 20


def test_a_transfer_takes_an_owners_wallet_an_owner_token_and_a_real_vault(venue: Venue) -> None:
    ann, bob, (_, vault) = Customer(venue), Customer(venue), new_vault(venue)
    assert ann.sdk.vault_usd_transfer(vault, True, 10**8)["status"] == "ok"
    urls = (re.sub("/t/.*", "", venue.url), venue.url, ann.opened["urls"][0])
    agent = Exchange(Account.from_key(ann.sdk.approve_agent()[1]), ann.url)
    for is_deposit in (True, False):
        for sdk in (agent, Exchange(ann.wallet, bob.url)):
            assert sdk.vault_usd_transfer(vault, is_deposit, 10**7)["status"] == "err"
        for url in urls:
            with pytest.raises(ClientError, match=r"401.*needs an owner token"):
                Exchange(ann.wallet, url).vault_usd_transfer(vault, is_deposit, 10**7)
    for other in (bob.user, bob.opened["address"], deploy(venue, "lender", {})[1]):
        assert "Vault" in ann.sdk.vault_usd_transfer(other, True, 10**7)["response"]
    assert venue.info(type="vaultDetails", vaultAddress=bob.opened["address"]) is None
    assert round(ann.money()) == 4900
    assert ann.sdk.info.user_vault_equities(ann.user)[0]["equity"] == "100.0"


def test_a_vault_transfer_is_listed_as_one_and_its_receipt_tells_no_other_amount(
    venue: Venue,
) -> None:
    ann, (_, vault) = Customer(venue), new_vault(venue)
    for is_deposit, amount in ((True, 1000), (False, 400)):
        answer = ann.sdk.vault_usd_transfer(vault, is_deposit, amount * 10**6)
        call = answer["response"]["kestrel"]["call"]
        receipt = ask(ann.url, type="kestrelReceipt", user=ann.user, call=call).json()
        assert (receipt["status"], receipt.get("result")) == ("committed", None)
    client = ann.ccxt()
    for fetch, amount in ((client.fetch_deposits, 1000), (client.fetch_withdrawals, 400)):
        assert [round(it["amount"]) for it in fetch(params={"vaultAddress": vault})] == [amount]
