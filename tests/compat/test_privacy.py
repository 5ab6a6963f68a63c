"""What a rival, a stranger's venue and a revoked token can and cannot do."""

import os
import signal
import subprocess
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from json import dumps, loads
from pathlib import Path
from time import sleep
from typing import Any
from urllib.parse import urljoin

import ccxt
import pytest
import requests
import websocket
from chaos_clients import over_http
from conftest import BINARY, Venue, eventually, free_port, freeze, running
from eth_account import Account
from hyperliquid.exchange import Exchange
from test_guards import buy, signed
from test_makers import frozen
from trading import GTC, IOC, now, rest, status

REMOTE = {"X-Forwarded-For": "192.0.2.1"}
"""A caller with this header is not taken for a local one."""


def run(venue: Venue, wallet: int, *words: str) -> str:
    return venue.command(*words, "--key", venue.key(wallet))


def new_token(venue: Venue, wallet: int) -> Any:
    return loads(run(venue, wallet, "token", "new", "--trade", "--json"))


def prices(venue: Venue, wallet: int) -> list[str]:
    orders = venue.info(type="openOrders", user=venue.wallets[wallet]["address"])
    return [it["limitPx"] for it in orders]


def test_a_rivals_claim_to_a_wallet_locks_nobody_out_and_tells_it_nothing(venue: Venue) -> None:
    revoked, held = Account.create(), Account.create()
    run(venue, 0, "key", "add", revoked.address)
    run(venue, 0, "key", "revoke", "2")
    run(venue, 0, "key", "add", held.address)
    for wallet in (revoked, held):
        run(venue, 1, "key", "add", wallet.address)
    rest(Exchange(revoked, venue.url), "ETH", True, 1, [2001])
    unnamed = Exchange(held, venue.url).order("ETH", True, 1, 2000, GTC)
    assert "Several accounts" in unnamed["response"]
    rest(Exchange(held, new_token(venue, 1)["urls"][0]), "ETH", True, 1, [2002])
    rest(Exchange(held, venue.urls[1]), "ETH", True, 1, [2003])

    customer, stranger = venue.wallets[1]["address"], Account.create().address
    run(venue, 0, "viewer", "add", str(venue.wallets[2]["account"]))
    for address in (customer, stranger):
        run(venue, 0, "key", "add", address)
        asked = {"type": "clearinghouseState", "user": address}
        urls = [new_token(venue, it)["urls"][0] for it in (0, 2)]
        own, viewers = (requests.post(url + "/info", json=asked) for url in urls)
        assert own.json()["marginSummary"]["totalMarginUsed"] == "0.0", "the rival's own"
        assert viewers.status_code == 403, "the rival does not answer for that address"
    rest(venue.exchange(1), "ETH", True, 1, [2004])
    assert (prices(venue, 0), prices(venue, 1)) == ([], [f"200{it}.0" for it in (4, 3, 2, 1)])


def test_a_revoked_token_of_the_operator_brings_no_action(venue: Venue) -> None:
    operator = ["--key", f"{venue.dir}/keys/operator.key"]
    token = loads(venue.command("token", "new", "--json", *operator))

    def send(nonce: int) -> Any:
        action = signed(venue.wallets[2]["private_key"], {"type": "noop"}, nonce)
        return requests.post(token["urls"][0] + "exchange", json=action, timeout=30).json()

    assert send(now())["status"] == "ok"
    venue.command("key", "revoke", str(token["id"]), *operator)
    eventually(lambda: requests.post(token["urls"][0] + "info", json={}).status_code == 401)
    assert "another venue" in send(now())["response"]


def test_an_action_counts_only_where_its_account_is_named(venue: Venue) -> None:
    wallet, token = venue.wallets[3], new_token(venue, 3)
    elsewhere = signed(wallet["private_key"], buy("2000"), now())
    unknown = signed("0x" + "11" * 32, buy("2000"), now())
    replies = [venue.post("/exchange", it, headers=REMOTE).json() for it in (elsewhere, unknown)]
    assert replies[0] == replies[1] and "another venue" in replies[0]["response"]
    rivals = new_token(venue, 4)["urls"][0]
    assert "does not exist" in requests.post(rivals + "exchange", json=elsewhere).text
    guessed = f"{venue.url}/t/{wallet['account']}-{'00' * 32}/exchange"
    assert requests.post(guessed, json=elsewhere).status_code == 401

    key, own = Account.from_key(wallet["private_key"]), token["address"]
    foreign = Exchange(key, venue.url, vault_address="0x" + "22" * 16 + own[-8:])
    assert "not the address" in foreign.order("ETH", True, 1, 2000, GTC)["response"]
    sdk = Exchange(key, venue.url, vault_address=own)
    sdk.session.headers.update(REMOTE)
    rest(sdk, "ETH", True, 1, [2001])
    keys = {"walletAddress": wallet["address"], "privateKey": wallet["private_key"]}
    client = ccxt.hyperliquid(keys | {"headers": REMOTE, "options": {"vaultAddress": own}})
    client.urls["api"], client.enableRateLimit = {"public": venue.url, "private": venue.url}, False
    client.create_order("ETH/USDC:USDC", "limit", "buy", 1, 2002)
    assert prices(venue, 3) == ["2002.0", "2001.0"]
    assert len(sdk.info.open_orders(own)) == 2
    assert venue.info(type="kestrelAccount", user=wallet["address"])["address"] == own


def test_what_ran_with_a_token_tells_nothing_without_it(venue: Venue) -> None:
    body = signed(venue.wallets[5]["private_key"], buy("2000"), now())
    placed = status(requests.post(new_token(venue, 5)["urls"][0] + "exchange", json=body).json())
    assert "another venue" in venue.post("/exchange", body, headers=REMOTE).text
    assert status(venue.exchange(5).cancel("ETH", placed["resting"]["oid"])) == "success"


@contextmanager
def public_gateway(venue: Venue) -> Iterator[str]:
    """The URL of another process of gateway 2, which shows every account to anybody."""
    text = (venue.dir / "cluster.toml").read_text()
    for address in tomllib.loads(text)["gateway"][1].values():
        if isinstance(address, str):
            text = text.replace(f'"{address}"', f'"127.0.0.1:{free_port()}"')
    (file := venue.dir / "public.toml").write_text(text)
    words: list[str | Path] = ["gateway", "--cluster", file, "--id", "2", "--public-accounts"]
    with subprocess.Popen([BINARY, *words]) as gateway:
        url = "http://" + tomllib.loads(text)["gateway"][1]["http"]
        try:
            eventually(lambda: over_http(url, "/info", {"type": "meta"})[0] == 200)
            eventually(lambda: requests.get(url + "/readyz").status_code == 200)
            yield url
        finally:
            gateway.kill()


def test_showing_accounts_to_anybody_lets_nobody_replay_another_venues_action(
    tmp_path: Path,
) -> None:
    with running(tmp_path) as venue, public_gateway(venue) as url:
        wallet = venue.wallets[0]
        elsewhere = signed(wallet["private_key"], buy("2000"), now())
        # A gateway that has just started may have too few replicas to look the wallet up.
        eventually(lambda: requests.post(url + "/exchange", json=elsewhere).status_code != 503)
        assert "another venue" in requests.post(url + "/exchange", json=elsewhere).text
        with closing(websocket.create_connection(url.replace("http", "ws") + "/ws", 30)) as socket:
            request = {"type": "action", "payload": elsewhere}
            socket.send(dumps({"method": "post", "id": 1, "request": request}))
            assert "another venue" in str(socket.recv())
        key, token = Account.from_key(wallet["private_key"]), new_token(venue, 0)
        sdk = Exchange(key, url, vault_address=token["address"])
        rest(sdk, "ETH", True, 1, [2001])
        rest(Exchange(key, f"{url}/t/{token['token']}"), "ETH", True, 1, [2002])
        assert [it["limitPx"] for it in sdk.info.open_orders(key.address)] == ["2002.0", "2001.0"]


@pytest.mark.parametrize("join", [urljoin, lambda base, path: f"{base}/{path}"])
def test_a_tokens_url_works_however_a_client_extends_it(venue: Venue, join: Any) -> None:
    read = {"type": "openOrders", "user": venue.wallets[5]["address"]}
    url = new_token(venue, 5)["urls"][0]
    for base in (url, url.rstrip("/") + "/"):
        assert requests.post(join(base, "info"), json=read, headers=REMOTE).json() == []


def test_a_gateway_that_was_frozen_tells_a_revoked_token_nothing_newer(venue: Venue) -> None:
    venue.let_marks_last()
    maker, taker = venue.exchange(6), venue.exchange(7)
    for _ in range(3):
        token, start = new_token(venue, 6), now()
        read = {"type": "userFillsByTime", "user": maker.wallet.address, "startTime": start}
        sessions = [requests.Session() for _ in range(8)]

        def ask(session: requests.Session) -> requests.Response:
            return session.post(token["urls"][1] + "/info", json=read, timeout=30)  # noqa: B023

        assert all(ask(it).ok for it in sessions)
        with ThreadPoolExecutor(len(sessions)) as pool:
            with frozen(venue, "gateway-2"):
                run(venue, 6, "token", "revoke", str(token["id"]))
                rest(maker, "SOL", False, 1, [150])
                assert "filled" in status(taker.order("SOL", True, 1, 150, IOC))
                answers = pool.map(ask, sessions)
                sleep(0.3)
            assert [it.json() for it in answers if it.ok and it.json()] == []


def test_a_token_outlives_its_gateways_feed(tmp_path: Path) -> None:
    with running(tmp_path) as venue, ThreadPoolExecutor(8) as pool:
        url, gateway = new_token(venue, 0)["urls"][1] + "info", venue.pid("gateway-2")
        asked = {"type": "openOrders", "user": venue.wallets[0]["address"]}

        def read(_: int = 0) -> int:
            return requests.post(url, json=asked, timeout=120).status_code

        eventually(lambda: read() == 200)
        freeze(gateway)
        try:
            # Replicas that restart from a later checkpoint do not have its place in the feed.
            venue.let_pass(22)
            for number in range(1, 6):
                venue.kill(f"replica-{number}")
            eventually(lambda: venue.output.read_text().count("Started again") == 5, 120)
            eventually(lambda: venue.post("/info", asked).ok, 120)
            reads = pool.map(read, range(8))
            sleep(0.5)
        finally:
            os.kill(gateway, signal.SIGCONT)
        assert set(reads) <= {200, 503}
