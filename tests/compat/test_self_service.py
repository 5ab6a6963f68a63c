"""Tokens, agents, sub-accounts, transfers and withdrawals by wallet, with the SDK and ccxt."""

import re
import secrets
from collections.abc import Callable, Iterator
from typing import Any

import ccxt
import pytest
import requests
from conftest import Venue, eventually, running
from eth_account import Account
from hyperliquid.exchange import Exchange
from hyperliquid.utils.error import ClientError
from hyperliquid.utils.signing import sign_usd_transfer_action
from test_guards import buy, signed
from test_privacy import run
from test_rights import bound, command, owner_url, send
from trading import GTC, now, rest


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    with running(tmp_path_factory.mktemp("venue"), local_accounts=False) as venue:
        command(venue, "admin", "withdrawals", "two-step", "on")
        yield venue


class Customer:
    """An account with 5,000 that only a wallet owns."""

    def __init__(self, venue: Venue) -> None:
        self.wallet = Account.create()
        self.key, self.user = self.wallet.key.hex(), self.wallet.address.lower()
        opening = ("open-account", "--owner", self.user, "--deposit", "5000")
        self.opened = command(venue, "admin", *opening)
        self.number = str(self.opened["events"][0]["account_opened"])
        self.url = owner_url(venue, self.key)
        self.sdk = Exchange(self.wallet, self.url)

    def ccxt(self) -> Any:
        client = ccxt.hyperliquid({"walletAddress": self.user, "privateKey": self.key})
        client.urls["api"] = {"public": self.url, "private": self.url}
        client.enableRateLimit = False
        return client

    def money(self, user: str | None = None) -> float:
        return float(self.sdk.info.user_state(user or self.user)["marginSummary"]["accountValue"])

    def read(self, kind: str) -> Any:
        return self.sdk.info.post("/info", {"type": kind, "user": self.user})

    def ledger(self) -> list[Any]:
        return [it["delta"] for it in self.read("userNonFundingLedgerUpdates")]


def test_only_the_accounts_live_owner_token_lets_such_a_signature_in(venue: Venue) -> None:
    ann, bob = Customer(venue), Customer(venue)
    sub = ann.sdk.create_sub_account("first")["response"]["data"]
    actions: list[Callable[[Any], Any]] = [
        lambda sdk: sdk.withdraw_from_bridge(10, bob.user),
        lambda sdk: sdk.usd_transfer(10, bob.user),
        lambda sdk: sdk.approve_agent()[0],
        lambda sdk: sdk.create_sub_account("second"),
        lambda sdk: sdk.sub_account_transfer(sub, True, 10**7),
    ]
    bare = re.sub("/t/.*", "", venue.url)
    for url in (bare, venue.url, ann.opened["urls"][0]):
        sdk = Exchange(ann.wallet, url)
        for action in actions:
            with pytest.raises(ClientError, match=r"401.*needs an owner token"):
                action(sdk)
    sdk = Exchange(ann.wallet, bob.url)
    assert [action(sdk)["status"] for action in actions] == ["err"] * 5
    dressed_up = ann.opened["urls"][0].replace(f"/t/{ann.number}-", f"/t/{ann.number}-owner-")
    opening = signed(ann.key, {"type": "createSubAccount", "name": "third"}, now())
    assert send(dressed_up, opening).status_code == 401
    unnamed = {"type": "kestrelNewToken", "secret": secrets.token_hex(32)}
    assert "vaultAddress" in send(ann.url, signed(ann.key, unnamed, now())).json()["response"]
    assert ann.money() == 5000
    assert [action(ann.sdk)["status"] for action in actions] == ["ok"] * 5

    revoke = {"type": "kestrelRevokeToken", "id": ann.read("kestrelProfile")["tokens"][-1]}
    assert send(bare, bound(ann.key, revoke, ann.opened["address"])).json()["status"] == "ok"
    eventually(lambda: requests.post(ann.url + "info", json={}, timeout=30).status_code == 401)
    assert send(ann.url, opening).status_code == 401


def test_grants_and_calls_need_the_accounts_owner_token_or_the_venues_name(venue: Venue) -> None:
    ann, bare = Customer(venue), re.sub("/t/.*", "", venue.url)
    trade = ann.opened["urls"][0]
    call = {"type": "kestrelCall", "program": 11, "gasLimit": 150_000, "lateGasLimit": 150_000}
    deposit = call | {"args": {"deposit": {"amount": "9000000", "min_shares": 1}}, "spend": "9"}
    grant = {"type": "kestrelGrant", "program": 11, "until": now() + 3_600_000, "spend": "9"}
    sub = ann.sdk.create_sub_account("desk")["response"]["data"]
    transfer = {"type": "subAccountTransfer", "subAccountUser": sub, "isDeposit": True, "usd": 1}
    for action in (grant, deposit, call, transfer):
        body = signed(ann.key, action, now())
        for url in (trade, venue.url):
            assert "needs an owner token" in send(url, body).text
        first = send(ann.url, body).json()
        assert first["status"] == "ok"
        assert send(trade, body).json() == first
        assert send(bare, bound(ann.key, action, ann.opened["address"])).json()["status"] == "ok"
    agent = ann.sdk.approve_agent()[1]
    for key, unguarded in ((agent, call), (ann.key, {"type": "kestrelRevoke", "program": 11})):
        assert send(trade, signed(key, unguarded, now())).json()["status"] == "ok"


def test_a_trade_token_lets_no_owners_call_in(venue: Venue) -> None:
    wallet = Account.create()
    opening = ("open-account", "--owner", wallet.address, "--deposit", "50")
    trade = command(venue, "admin", *opening)["urls"][0]
    call = {"type": "kestrelCall", "program": 11, "gasLimit": 150_000, "lateGasLimit": 0}
    for action in (call, call | {"spend": "9"}):
        assert send(trade, signed(wallet.key.hex(), action, now())).status_code == 401


def test_a_read_token_lets_no_action_in_and_finds_the_answers_of_resends(venue: Venue) -> None:
    ann, bare = Customer(venue), re.sub("/t/.*", "", venue.url)
    asking = {"type": "kestrelNewToken", "secret": secrets.token_hex(32)}
    own = send(bare, bound(ann.key, asking, ann.opened["address"])).json()["response"]["data"]
    for made in (own, command(venue, "admin", "grant-token", str(ann.number))):
        read = f"{bare}/t/{made['token']}/"
        for action in (buy("2000"), {"type": "kestrelCancelAll"}):
            body = signed(ann.key, action, now())
            for url in (read, read.replace("-read-", "-")):
                assert send(url, body).status_code == 401
            first = send(ann.opened["urls"][0], body).json()
            assert first["status"] == "ok" and send(read, body).json() == first
            assert send(read, bound(ann.key, action, made["address"])).json()["status"] == "ok"


def test_a_repeated_opening_makes_no_second_token(venue: Venue) -> None:
    wallet = Account.create()
    opening = ("admin", "open-account", "--owner", wallet.address, "--reference", "once")
    first = command(venue, *opening)
    revoke = {"type": "kestrelRevokeToken", "id": first["id"]}
    assert "token" not in command(venue, *opening)
    assert "ok" in send(venue.url, bound(wallet.key.hex(), revoke, first["address"])).text
    assert command(venue, *opening)["repeat"]
    assert venue.info(type="kestrelProfile", user=first["address"])["tokens"] == []


def test_lists_tell_the_kinds_of_token_apart(venue: Venue) -> None:
    read, trade, owners = (
        command(venue, "token", "new", *flags, "--key", venue.key(0))["id"]
        for flags in ([], ["--trade"], ["--owner"])
    )
    listed = run(venue, 0, "token", "list").split()
    assert listed == ["token", "kind", str(read), "read", str(trade), "trade", str(owners), "owner"]
    assert command(venue, "token", "list", "--owner", "--key", venue.key(0)) == [owners]
    profile = Customer(venue).read("kestrelProfile")
    assert len(profile["tokens"]) == 2 and profile["ownerTokens"] == profile["tokens"][1:]


def test_an_agent_trades_for_a_master_and_its_sub_account_and_moves_no_money(venue: Venue) -> None:
    ann = Customer(venue)
    info, until = ann.sdk.info, now() + 3_600_000
    assert info.query_sub_accounts(ann.user) is None
    sub = ann.sdk.create_sub_account("hedging")["response"]["data"]
    assert ann.sdk.sub_account_transfer(sub, True, 1_500_000_000)["status"] == "ok"
    agent = Account.from_key(ann.sdk.approve_agent(f"bot valid_until {until}")[1])
    listed = {"name": "bot", "address": agent.address.lower(), "validUntil": until}
    assert info.extra_agents(ann.user) == [listed]
    assert [info.user_role(it) for it in (ann.user, agent.address, sub)] == [
        {"role": "user"},
        {"role": "agent", "data": {"user": ann.user}},
        {"role": "subAccount", "data": {"master": ann.user}},
    ]
    (row,) = info.query_sub_accounts(ann.user)
    assert (row["name"], row["subAccountUser"], row["master"]) == ("hedging", sub, ann.user)
    assert float(row["clearinghouseState"]["withdrawable"]) == 1500
    with pytest.raises(ClientError, match="private"):
        Customer(venue).money(sub)

    bots = [Exchange(agent, ann.opened["urls"][0], vault_address=it) for it in (None, sub)]
    for bot in bots:
        rest(bot, "ETH", True, 0.1, [2000])
    assert [len(bots[0].info.open_orders(it)) for it in (ann.user, sub)] == [1, 1]
    thief = Exchange(agent, ann.url)
    for answer in (
        thief.withdraw_from_bridge(10, agent.address),
        thief.usd_transfer(10, venue.wallets[0]["address"]),
        thief.sub_account_transfer(sub, False, 1),
        thief.approve_agent()[0],
    ):
        assert "may not" in answer["response"]
    ann.sdk.approve_agent("bot")
    assert [bot.order("ETH", True, 0.1, 2000, GTC)["status"] for bot in bots] == ["err", "err"]


def test_a_transfer_arrives_once_through_resends_and_a_leaders_death(venue: Venue) -> None:
    ann, bob = Customer(venue), Customer(venue)
    stranger = Account.create().address
    command(venue, "key", "add", stranger, "--role", "owner", "--key", venue.key(0))
    assert "no account" in ann.sdk.usd_transfer(1, stranger)["response"]
    action = {"type": "usdSend", "destination": bob.user, "amount": "12.5", "time": now()}
    signature = sign_usd_transfer_action(ann.wallet, action, False)
    body = {"action": action, "nonce": action["time"], "signature": signature}
    venue.kill_leader()
    for _ in range(3):
        eventually(lambda: send(ann.url, body).json().get("status") == "ok")
    assert (ann.money(), bob.money()) == (4987.5, 5012.5)
    sent = {"type": "internalTransfer", "usdc": "12.5", "fee": "0.0"}
    assert ann.ledger()[1:] == [sent | {"user": ann.user, "destination": bob.opened["address"]}]
    assert bob.ledger()[1:] == [sent | {"user": ann.opened["address"], "destination": bob.user}]


def test_ccxt_funds_a_sub_account_and_custody_pays_what_it_withdraws(venue: Venue) -> None:
    ann, elsewhere = Customer(venue), Account.create().address
    client = ann.ccxt()
    sub = client.create_sub_account("grid")["response"]["data"]
    client.transfer("USDC", 300, "main", sub)
    client.transfer("USDC", 100, sub, "main")
    client.withdraw("USDC", 40, elsewhere)
    assert ann.sdk.withdraw_from_bridge(7, elsewhere)["status"] == "ok"
    first, second = ann.read("kestrelProfile")["pendingWithdrawals"]
    assert (first["usdc"], first["destination"]) == ("40.0", elsewhere.lower())
    for step, it in (("confirm", first), ("void", second)):
        command(venue, "admin", "withdrawals", step, ann.number, it["reference"])
    assert (ann.money(), ann.money(sub)) == (4760, 200)
    kinds = ["subAccountTransfer"] * 2 + ["withdraw"] * 3
    assert [it["type"] for it in client.fetch_ledger()] == ["deposit", *kinds]
    command(venue, "admin", "deposit", ann.number, "9", "--reference", "wrong")
    command(venue, "admin", "reverse", "wrong")
    assert [it["amount"] for it in client.fetch_withdrawals()] == [40, 7, -7]
    assert [it["amount"] for it in client.fetch_deposits()] == [5000, 9, -9]


def test_the_sdk_sends_an_amount_that_it_writes_with_an_exponent(venue: Venue) -> None:
    ann, bob = Customer(venue), Customer(venue)
    assert ann.sdk.usd_transfer(0.00001, bob.user)["status"] == "ok"
    assert bob.money() == 5000.00001


def test_an_account_shows_what_it_owes_of_a_reversed_deposit(venue: Venue) -> None:
    ann, bob = Customer(venue), Customer(venue)
    command(venue, "admin", "deposit", ann.number, "90", "--reference", "wrong")
    assert ann.sdk.usd_transfer(5060, bob.user)["status"] == "ok"
    assert "kestrelOwed" not in ann.read("clearinghouseState")
    command(venue, "admin", "reverse", "wrong")
    assert ann.read("clearinghouseState")["kestrelOwed"] == "60.0"
