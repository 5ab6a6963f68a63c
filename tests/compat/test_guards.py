"""Signatures, nonces, privacy and bad input, and the requests that are Kestrel's own."""

import json
import os
import signal
import ssl
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any

import requests
import websocket
from conftest import ROOT, Venue, eventually, freeze
from eth_account import Account
from hyperliquid.utils.signing import sign_l1_action
from trading import now

DAY_MS = 86_400_000


def buy(price: str) -> dict[str, Any]:
    order = {"a": 1, "b": True, "p": price, "s": "0.1", "r": False, "t": {"limit": {"tif": "Gtc"}}}
    return {"type": "order", "orders": [order], "grouping": "na"}


def signed(key: str, action: Any, nonce: int, expires: int | None = None) -> dict[str, Any]:
    signature = sign_l1_action(Account.from_key(key), action, None, nonce, expires, False)
    return {"action": action, "nonce": nonce, "signature": signature, "expiresAfter": expires}


def refusal(venue: Venue, request: Any) -> str:
    response = venue.post("/exchange", request).json()
    assert response["status"] == "err", response
    return str(response["response"])


def test_an_action_runs_once_however_and_wherever_it_is_resent(venue: Venue) -> None:
    wallet, nonce = venue.wallets[0], now()
    request = signed(wallet["private_key"], buy("2000"), nonce)

    def send(url: str) -> Any:
        return requests.post(url + "/exchange", json=request, timeout=30).json()

    with ThreadPoolExecutor(6) as pool:
        first, *others = pool.map(send, venue.urls * 3)
    assert others == [first] * 5
    (order,) = venue.info(type="openOrders", user=wallet["address"])
    cancel = {"type": "cancel", "cancels": [{"a": 1, "o": order["oid"]}]}
    for other in (buy("2001"), cancel):
        assert "duplicate nonce" in refusal(venue, signed(wallet["private_key"], other, nonce))
    assert venue.post("/exchange", signed(wallet["private_key"], cancel, nonce + 1)).ok
    assert [send(url) for url in venue.urls] == [first] * 2
    assert venue.info(type="openOrders", user=wallet["address"]) == []


def test_forged_stale_and_unsupported_actions_do_nothing(venue: Venue) -> None:
    wallet = venue.wallets[1]
    key = wallet["private_key"]
    forged = signed(key, buy("2000"), now()) | {"action": buy("2400")}
    assert "does not exist" in refusal(venue, forged)
    assert "does not exist" in refusal(venue, signed("0x" + "11" * 32, buy("2000"), now()))
    assert "expired" in refusal(venue, signed(key, buy("2000"), now(), now() - 5_000))
    for nonce in (now() - 3 * DAY_MS, now() * 1_000):
        assert "Invalid nonce" in refusal(venue, signed(key, buy("2000"), nonce))
    assert "Unsupported" in refusal(venue, signed(key, {"type": "twapOrder"}, now()))
    assert "invalid price" in venue.post("/exchange", signed(key, buy("0.001"), now())).text
    assert venue.info(type="openOrders", user=wallet["address"]) == []


def test_a_gateway_that_is_behind_does_not_deny_an_action_that_ran(venue: Venue) -> None:
    key, gateway = venue.wallets[4]["private_key"], venue.pid("gateway-1")
    with ThreadPoolExecutor(8) as pool:
        freeze(gateway)
        try:
            time.sleep(3)
            present = requests.post(
                venue.urls[1] + "/info", json={"type": "exchangeStatus"}, timeout=30
            ).json()["time"]
            request = signed(key, {"type": "noop"}, present + DAY_MS - 1)
            assert (
                requests.post(venue.urls[1] + "/exchange", json=request, timeout=30).json()[
                    "status"
                ]
                == "ok"
            )
            resends = pool.map(lambda _: venue.post("/exchange", request).json(), range(8))
            time.sleep(0.5)
        finally:
            os.kill(gateway, signal.SIGCONT)
        assert "err" not in [it.get("status") for it in resends]
    eventually(lambda: venue.post("/exchange", request).ok)


def test_an_action_that_finds_no_room_for_its_nonce_is_in_doubt_and_runs_once(venue: Venue) -> None:
    key, far = venue.wallets[2]["private_key"], now() + DAY_MS // 2
    fillers = [signed(key, {"type": "noop"}, far + it) for it in range(1_024)]
    with ThreadPoolExecutor(64) as pool:
        assert all(pool.map(lambda it: eventually(lambda: venue.post("/exchange", it)), fillers))
    order = signed(key, buy("2000"), now() + 20_000)
    first = venue.post("/exchange", order)
    assert (first.status_code, "set its clock" in first.text) == (504, True), first.text
    # Any copy of it runs once its nonce is near.
    assert "resting" in eventually(lambda: venue.post("/exchange", order), 60).text
    assert len(venue.info(type="openOrders", user=venue.wallets[2]["address"])) == 1


def test_a_revoked_trade_key_stops_working(venue: Venue) -> None:
    agent = Account.create()

    venue.command("key", "add", agent.address, "--key", venue.key(2))
    request = signed(agent.key.hex(), buy("2000"), now())
    first = venue.post("/exchange", request).text
    assert "resting" in first
    venue.command("key", "revoke", "2", "--key", venue.key(2))
    assert requests.post(venue.urls[1] + "/exchange", json=request, timeout=30).text == first
    assert "may not" in refusal(venue, signed(agent.key.hex(), buy("2001"), now()))
    assert len(venue.info(type="openOrders", user=venue.wallets[2]["address"])) == 1


def test_a_resend_gets_its_first_answer_after_its_nonce_has_aged_out(venue: Venue) -> None:
    key, nonce = venue.wallets[4]["private_key"], now() - 2 * DAY_MS + 8_000
    request = signed(key, buy("2000"), nonce)
    first = venue.post("/exchange", request).text
    assert "resting" in first
    eventually(lambda: venue.info(type="exchangeStatus")["time"] > nonce + 2 * DAY_MS + 1)
    assert venue.post("/exchange", request).text == first
    assert "Invalid nonce" in refusal(venue, signed(key, buy("2001"), nonce + 1))


def test_a_nonce_that_will_come_into_range_gets_no_final_refusal(venue: Venue) -> None:
    for lead in (DAY_MS + 600_000, 2 * DAY_MS, 3_650 * DAY_MS):
        request = signed(venue.wallets[1]["private_key"], {"type": "noop"}, now() + lead)
        response = venue.post("/exchange", request)
        assert response.status_code == 429
        assert "Invalid nonce" in response.text


def test_bad_requests_are_refused_by_name(venue: Venue) -> None:
    for path in ("/info", "/exchange"):
        for body, code in ((b"{", 422), (b"[" * 100_000, 422), (b" " * 1_100_000, 413)):
            assert requests.post(venue.url + path, data=body, timeout=30).status_code == code
    assert "missing field `nonce`" in venue.post("/exchange", {"action": {}}).text
    assert "Unknown coin" in venue.post("/info", {"type": "l2Book", "coin": "<b>"}).text
    assert "Unsupported" in venue.post("/info", {"type": "validatorSummaries"}).text


def test_account_data_is_hidden_from_other_sites_and_proxies(venue: Venue) -> None:
    user = venue.wallets[0]["address"]
    private = [
        {"type": "clearinghouseState", "user": user},
        {"type": "kestrelHistory", "stream": {"account": 1}, "after": 0},
    ]
    of_proxies = ["X-Forwarded-For", "X-Real-IP", "X-Forwarded-Host", "CF-Connecting-IP"]
    for name in ("Origin", "Host", *of_proxies):
        headers = {name: "venue.example"}
        assert [venue.post("/info", it, headers=headers).status_code for it in private] == [403] * 2
        assert venue.post("/info", {"type": "meta"}, headers=headers).ok


def test_the_vault_example_runs_and_a_stream_resumes_on_another_gateway(venue: Venue) -> None:
    command = [sys.executable, str(ROOT / "examples/vault_deposit.py"), str(venue.dir), "250"]
    assert "committed" in subprocess.run(command, check=True, capture_output=True, text=True).stdout

    stream = {"account": 2}
    history = venue.info(type="kestrelHistory", stream=stream, after=0)
    assert [it["number"] for it in history] == list(range(1, len(history) + 1))
    assert "receipt" in json.dumps(history[-2:])
    url = venue.urls[1].replace("http", "ws") + "/ws"
    with closing(websocket.create_connection(url, timeout=30)) as socket:
        subscription = {"type": "kestrelStream", "stream": stream, "after": 1}
        socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))
        assert json.loads(socket.recv())["channel"] == "subscriptionResponse"
        assert [json.loads(socket.recv())["data"] for _ in history[1:]] == history[1:]


def test_a_strict_tls_client_accepts_a_gateways_certificate(venue: Venue) -> None:
    authority = tomllib.loads((venue.dir / "cluster.toml").read_text())["authority"]
    client = ssl.create_default_context(cadata=authority)
    client.verify_flags |= ssl.VERIFY_X509_STRICT
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.load_cert_chain(venue.dir / "keys/gateway-1.pem")
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    caller = client.wrap_bio(down, up, server_hostname="127.0.0.1")
    for end in (caller, server.wrap_bio(up, down, server_side=True)):
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    caller.do_handshake()
