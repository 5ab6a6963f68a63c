"""A token that asks for one logon for each socket. A forged action shows what is verified."""

import asyncio
import itertools
import json
import os
import signal
from collections.abc import Iterator
from contextlib import ExitStack, closing
from time import sleep
from typing import Any

import ccxt.pro
import pytest
import requests
import websocket
from conftest import Venue, eventually, freeze, running
from eth_account import Account
from hyperliquid.utils.signing import sign_l1_action
from sockets import post, send_action
from trading import GTC, now, status

BID = {"a": 1, "b": True, "p": "2400", "s": "0.01", "r": False, "t": GTC}
ORDER = {"type": "order", "orders": [BID], "grouping": "na"}
STRANGER = Account.create()
NONCES = itertools.accumulate(iter(now, None), lambda last, time: max(last + 1, time))


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    with running(tmp_path_factory.mktemp("venue"), local_accounts=False) as venue:
        venue.let_marks_last()
        yield venue


class Customer:
    """An account with a new wallet, and a new token of some kind."""

    def __init__(self, venue: Venue, stack: ExitStack, number: int, kind: str) -> None:
        self.venue, self.stack, self.number = venue, stack, number
        self.wallet = Account.create()
        self.run("key", "add", self.wallet.address)
        self.token = json.loads(self.run("token", "new", kind, "--json"))
        self.address: str = self.token["address"]

    def run(self, *words: str) -> str:
        return self.venue.command(*words, "--key", self.venue.key(self.number))

    def post(self, path: str, body: Any) -> requests.Response:
        return requests.post(self.token["urls"][0] + path, json=body, timeout=60)

    def connect(self) -> Any:
        url = self.token["urls"][0].replace("http", "ws", 1) + "ws"
        return self.stack.enter_context(closing(websocket.create_connection(url, 60)))

    def sign(
        self, action: Any = ORDER, wallet: Any = None, bound: bool = True, nonce: int = 0
    ) -> Any:
        vault, nonce = self.address if bound else None, nonce or next(NONCES)
        signature = sign_l1_action(wallet or self.wallet, action, vault, nonce, None, False)
        return {"action": action, "nonce": nonce, "signature": signature, "vaultAddress": vault}

    def forge(self, action: Any = ORDER, bound: bool = True) -> Any:
        return self.sign(action, STRANGER, bound)

    def logged_on(self) -> Any:
        socket = self.connect()
        assert runs(socket, self.sign()) and runs(socket, self.forge())
        return socket


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def maker(shared: Venue, stack: ExitStack) -> Customer:
    return Customer(shared, stack, 0, "--one-logon")


def runs(socket: Any, signed: Any) -> bool:
    """False only if its signer was found to be a stranger."""
    answer = post(socket, signed)
    assert answer.get("status") == "ok" or "does not exist" in answer["response"], answer
    return bool(answer["status"] == "ok")


def test_only_trading_goes_unverified_and_only_on_that_socket(maker: Customer) -> None:
    socket = maker.logged_on()
    oid = status(post(socket, maker.forge()))["resting"]["oid"]
    assert runs(socket, maker.forge({"type": "modify", "oid": oid, "order": BID | {"s": "0.02"}}))
    assert runs(socket, maker.forge({"type": "cancel", "cancels": [{"a": 1, "o": oid}]}))
    for action in [
        {"type": "updateLeverage", "asset": 1, "isCross": True, "leverage": 2},
        {"type": "scheduleCancel"},
        {"type": "usdSend", "destination": maker.address, "amount": "1"},
        {"type": "approveAgent", "agentAddress": STRANGER.address},
        {"type": "kestrelNewToken", "secret": "11" * 32, "oneLogon": True},
        {"type": "kestrelCall", "program": 1, "input": "0x", "gasLimit": 1, "lateGasLimit": 1},
    ]:
        assert not runs(socket, maker.forge(action)), action
    assert not runs(socket, maker.forge(bound=False))
    disguised = json.dumps(maker.forge({"type": "kestrelCancelAll", "KIND": "scheduleCancel"}))
    request = f'{{"type":"action","payload":{disguised.replace("KIND", "type")}}}'
    socket.send(f'{{"method":"post","id":1,"request":{request}}}'.replace('": ', '":'))
    assert "duplicate field" in socket.recv()

    assert not runs(maker.connect(), maker.forge())
    over_http = maker.post("exchange", maker.forge())
    assert "does not exist" in over_http.text


def test_an_unverified_action_is_known_again_when_it_is_resent(maker: Customer) -> None:
    socket, signed = maker.logged_on(), maker.sign()
    first = post(socket, signed)
    assert maker.venue.post("/exchange", signed).json() == first == post(socket, signed)

    def sorted_keys(signed: Any) -> Any:
        return json.loads(json.dumps(signed, sort_keys=True))

    socket, signed = maker.connect(), sorted_keys(maker.sign())
    assert runs(socket, sorted_keys(maker.sign())) and runs(socket, sorted_keys(maker.forge()))
    assert post(socket, signed) == maker.venue.post("/exchange", signed).json()

    # This socket's logon did not show that its client sorts fields.
    socket, here, there = maker.logged_on(), sorted_keys(maker.sign()), sorted_keys(maker.sign())
    assert post(socket, here) == maker.venue.post("/exchange", here).json()
    assert maker.venue.post("/exchange", there).json() == post(socket, there)


def test_a_stolen_token_logs_on_with_no_signature_from_elsewhere(
    maker: Customer, stack: ExitStack
) -> None:
    socket, used = maker.connect(), maker.sign()
    assert maker.venue.post("/exchange", used).json()["status"] == "ok"
    expired = maker.sign() | {"expiresAfter": 1}
    expired["signature"] = sign_l1_action(
        maker.wallet, ORDER, maker.address, expired["nonce"], 1, False
    )
    for first in maker.sign(bound=False), used, expired:
        assert post(socket, first)["status"] == ("err" if first is expired else "ok")
        assert not runs(socket, maker.forge())

    thief = Customer(maker.venue, stack, 1, "--one-logon").connect()
    assert runs(thief, maker.sign()) and not runs(thief, maker.forge())


def test_by_default_every_signature_is_checked(shared: Venue, stack: ExitStack) -> None:
    for kind in "--trade", "--owner":
        customer = Customer(shared, stack, 2, kind)
        socket = customer.connect()
        assert runs(socket, customer.sign()) and not runs(socket, customer.forge())


def test_a_socket_then_has_one_wallet_and_one_account(maker: Customer, stack: ExitStack) -> None:
    socket, other = maker.logged_on(), Customer(maker.venue, stack, 1, "--trade")
    maker.run("key", "add", other.wallet.address)
    for signed in other.sign(), maker.sign({"type": "noop"}, other.wallet):
        assert post(socket, signed)["code"] == 403
        assert maker.venue.post("/exchange", signed).json() == post(socket, signed)
    assert runs(socket, maker.sign({"type": "noop"}))


def test_the_right_ends_with_the_key_or_the_token(maker: Customer) -> None:
    socket, owner = maker.logged_on(), Account.from_key(maker.venue.wallets[0]["private_key"])
    (key,) = (
        it for it in maker.run("key", "list").splitlines() if maker.wallet.address.lower() in it
    )
    maker.run("key", "revoke", key.split()[0])
    assert post(socket, maker.forge())["status"] == "err"

    maker.wallet, end = Account.create(), now() + 5_000
    name = f"bot valid_until {end}"
    agent = {"type": "approveAgent", "agentAddress": maker.wallet.address, "agentName": name}
    assert maker.venue.post("/exchange", maker.sign(agent, owner)).json()["status"] == "ok"
    socket, nothing = maker.connect(), {"type": "kestrelCancelAll", "asset": 2}
    post(socket, maker.sign(nothing))
    eventually(lambda: maker.venue.info(type="l2Book", coin="ETH")["time"] > end)
    assert post(socket, maker.forge(nothing))["status"] == "err"

    maker.wallet = owner
    socket = maker.logged_on()
    maker.run("token", "revoke", str(maker.token["id"]))
    assert socket.recv() == ""


def test_a_gateway_that_is_behind_runs_nothing_after_the_tokens_end(maker: Customer) -> None:
    socket, gateway = maker.logged_on(), maker.venue.pid("gateway-1")
    late = maker.forge(ORDER | {"orders": [BID | {"s": "0.09"}]})
    revoking = {"type": "kestrelRevokeToken", "id": maker.token["id"]}
    owner, elsewhere = Account.from_key(maker.venue.wallets[0]["private_key"]), maker.venue.urls[1]
    reader = json.loads(maker.run("token", "new", "--json"))["urls"][0]
    revocation = maker.sign(revoking, owner)
    freeze(gateway)
    try:
        url = elsewhere + "/exchange"
        eventually(lambda: '"ok"' in requests.post(url, json=revocation, timeout=60).text)
        send_action(socket, late)
    finally:
        os.kill(gateway, signal.SIGCONT)
    while heard := socket.recv():
        assert "resting" not in heard
    # The nonce is spent only if the forged order has run.
    noop = maker.sign({"type": "noop"}) | {"nonce": late["nonce"]}
    noop["signature"] = sign_l1_action(
        maker.wallet, noop["action"], maker.address, noop["nonce"], None, False
    )
    answer = eventually(lambda: requests.post(reader + "exchange", json=noop, timeout=60))
    assert answer.json()["status"] == "ok"


def test_a_masters_token_logs_a_sub_account_on(maker: Customer) -> None:
    maker.wallet = Account.from_key(maker.venue.wallets[0]["private_key"])
    opening = maker.sign({"type": "createSubAccount", "name": "desk"})
    maker.address = maker.venue.post("/exchange", opening).json()["response"]["data"]
    maker.logged_on()


def test_a_batch_without_room_to_name_the_token_is_verified(maker: Customer) -> None:
    socket = maker.logged_on()
    for count in 998, 999:
        cancels = {"type": "cancel", "cancels": [{"a": 1, "o": 5}] * count}
        assert runs(socket, maker.forge(cancels)) == (count == 998)
    assert runs(socket, maker.sign(cancels))


def test_ccxt_trades_with_it_unchanged(maker: Customer) -> None:
    async def trade() -> None:
        keys = {"walletAddress": maker.wallet.address, "privateKey": maker.wallet.key.hex()}
        client = ccxt.pro.hyperliquid(keys | {"options": {"vaultAddress": maker.address}})
        url = maker.token["urls"][0].rstrip("/")
        socket = {"public": url.replace("http", "ws", 1) + "/ws"}
        client.urls["api"] = {"public": url, "private": url, "ws": socket}
        try:
            for _ in range(2):
                order = await client.create_order_ws("ETH/USDC:USDC", "limit", "buy", 0.01, 2_400)
                await client.cancel_order_ws(order["id"], "ETH/USDC:USDC")
            (link,) = client.clients.values()
            request = {
                "type": "action",
                "payload": maker.forge(ORDER | {"orders": [BID | {"s": "0.07"}]}),
            }
            await link.send({"method": "post", "id": 1 << 40, "request": request})
        finally:
            await client.close()

    asyncio.run(trade())
    read = {"type": "openOrders", "user": maker.address}
    eventually(lambda: "0.07" in [it["sz"] for it in maker.post("info", read).json()])


def test_an_action_that_was_left_lying_logs_nobody_on(maker: Customer) -> None:
    socket = maker.connect()
    assert runs(socket, maker.sign(nonce=now() - 3_600_000))
    assert not runs(socket, maker.forge())


def test_a_thief_who_spends_every_near_nonce_cannot_keep_its_token(maker: Customer) -> None:
    maker.wallet = Account.from_key(maker.venue.wallets[0]["private_key"])
    socket, nothing = maker.logged_on(), maker.forge({"type": "kestrelCancelAll", "asset": 2})
    assert not runs(socket, nothing | {"nonce": now() + 3_600_000})
    taken = now() + 2_000
    assert runs(socket, nothing | {"nonce": taken})
    revocation = maker.sign({"type": "kestrelRevokeToken", "id": maker.token["id"]}, nonce=taken)
    for _ in "first", "resend":
        assert maker.venue.post("/exchange", revocation).json()["status"] == "ok"
    assert socket.recv() == ""


def test_an_order_that_has_waited_in_its_socket_is_refused_but_not_a_cancel(
    maker: Customer,
) -> None:
    socket, replicas = maker.logged_on(), [maker.venue.pid(f"replica-{n}") for n in (1, 2, 3)]
    read = {"type": "info", "payload": {"type": "openOrders", "user": maker.address}}
    cancel = {"type": "cancel", "cancels": [{"a": 1, "o": 1}]}
    actions = [{"type": "action", "payload": maker.sign(it)} for it in (ORDER, cancel)]
    try:
        for replica in replicas:
            freeze(replica)
        # Sixteen reads may wait at once. The next holds up the socket until those fail.
        for number, request in enumerate([read] * 17 + actions):
            socket.send(json.dumps({"method": "post", "id": number, "request": request}))
        heard = [json.loads(socket.recv())["data"] for _ in range(19)]
    finally:
        for replica in replicas:
            os.kill(replica, signal.SIGCONT)
    codes = {it["id"]: it["response"]["payload"].get("code") for it in heard}
    assert (codes[17], codes[18]) == (429, 503), heard


def test_only_a_signed_cancel_passes_a_floor_that_lies_ahead(maker: Customer) -> None:
    socket, nothing = maker.logged_on(), {"type": "kestrelCancelAll", "asset": 2}
    forged = maker.forge(nothing)

    def below_the_floor(sign: Any) -> Any:
        """None if the venue was too slow to have it there."""
        sleep(1.2)  # So that these nonces are new.
        for nonce in range(first := now() + 8_000, first + 1_100):
            send_action(socket, forged | {"nonce": nonce})
        has_risen = all(['"ok"' in socket.recv() for _ in range(1_100)])
        told = post(socket, sign(nothing))["status"]
        return told if has_risen and now() < first else None

    assert eventually(lambda: below_the_floor(maker.forge), 120) == "err"
    assert eventually(lambda: below_the_floor(maker.sign), 120) == "ok"
