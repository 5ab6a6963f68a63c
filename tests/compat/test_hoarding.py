"""No caller holds much of a gateway's memory, or keeps others out by holding its connections."""

import json
import re
import resource
import shlex
import socket
import struct
import tomllib
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from time import sleep
from urllib.parse import urlparse

import conftest
import pytest
import requests
import websocket
from conftest import Venue, eventually, running
from eth_account import Account
from test_rights import bound, send
from test_self_service import Customer
from trading import rest
from wire_client import LOGON, VERSION, varints

MIB = 1 << 20
STRANGER = "https://venue.example"


def memory(venue: Venue, figure: str) -> int:
    status = Path(f"/proc/{venue.pid('gateway-1')}/status").read_text()
    return int(re.findall(rf"{figure}:\s+(\d+) kB", status)[0]) << 10


def dial(venue: Venue, stack: ExitStack) -> socket.socket:
    url = urlparse(venue.url)
    return stack.enter_context(socket.create_connection((url.hostname, url.port), 30))


def open_socket(venue: Venue, stack: ExitStack) -> websocket.WebSocket:
    url = venue.url.replace("http", "ws") + "/ws"
    return stack.enter_context(closing(websocket.create_connection(url, 30, origin=STRANGER)))


def test_unfinished_frames_and_bodies_hold_little(venue: Venue) -> None:
    before = memory(venue, "VmRSS")
    with ExitStack() as stack:
        for size in [15 * MIB] * 20 + [MIB] * 200:
            raw = open_socket(venue, stack).sock
            assert raw
            with suppress(OSError):
                raw.sendall(struct.pack(">BBQI", 0x81, 0xFF, size, 0) + b" " * (size - 1))
        for _ in range(400):
            with suppress(OSError):
                head = f"POST /info HTTP/1.1\r\nHost: a\r\nContent-Length: {MIB}\r\n\r\n"
                dial(venue, stack).sendall(head.encode() + b" " * (MIB - 1))
        sleep(1)
        assert memory(venue, "VmRSS") - before < 200 * MIB
        assert venue.post("/info", {"type": "meta", "padding": "x" * 900_000}).ok


def test_a_long_list_of_orders_is_not_held_as_a_tree(tmp_path: Path) -> None:
    with running(tmp_path) as venue:
        maker = venue.exchange(0)
        oids = rest(maker, "BTC", True, 0.0002, [60_000.0] * 100_000)
        before = memory(venue, "VmHWM")
        answer = venue.post("/info", {"type": "openOrders", "user": maker.wallet.address})
        assert [it["oid"] for it in answer.json()] == oids[::-1]
        assert memory(venue, "VmHWM") - before < 5 * len(answer.content)


def test_slow_senders_give_way_to_new_callers_and_sockets_stay(venue: Venue) -> None:
    # HTTP gets a quarter of a gateway's files, and 16,384 at most.
    files, _ = resource.prlimit(venue.pid("gateway-1"), resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    with ExitStack() as stack:
        listener = open_socket(venue, stack)
        for _ in range(min(files // 4, 16_384) + 100):
            with suppress(OSError):
                dial(venue, stack).sendall(b"POST /info HTTP/1.1\r\nHost")
        assert venue.post("/info", {"type": "meta"}).ok
        listener.send(json.dumps({"method": "ping"}))
        assert json.loads(listener.recv())["channel"] == "pong"


def limit_files(files: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> int:
    """Limits the venue's open files, and gives how many the test may open."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    (limited := tmp_path / "kestrel").write_text(
        f'#!/bin/sh\nulimit -n {files} && exec {shlex.quote(conftest.BINARY)} "$@"\n'
    )
    limited.chmod(0o755)
    monkeypatch.setattr(conftest, "BINARY", str(limited))
    return most


def test_sockets_are_shared_by_customer_and_among_a_proxys_callers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    limit_files("1024", tmp_path, monkeypatch)
    with running(tmp_path, local_accounts=False) as venue, ExitStack() as stack:

        def opens(base: str, *header: str) -> bool:
            try:
                url = base.replace("http", "ws", 1) + "/ws"
                stack.callback(websocket.create_connection(url, 30, header=header).shutdown)
            except websocket.WebSocketBadStatusException as refusal:
                assert refusal.status_code == 429
                return False
            return True

        ann, bare = Customer(venue), re.sub("/t/.*", "", venue.url)
        sub = ann.sdk.create_sub_account("desk")["response"]["data"]

        def new_token(secret: str, **kind: bool) -> str:
            action = {"type": "kestrelNewToken", "secret": secret * 32, **kind}
            made = send(bare, bound(ann.key, action, sub))
            return f"{bare}/t/{made.json()['response']['data']['token']}"

        subs, reader = new_token("5a", trade=True), new_token("5b")
        assert not all(opens(reader) for _ in range(1_024))
        assert opens(subs), "what only reads has taken the room for trading"
        assert not all(opens(ann.url) for _ in range(1_024))
        assert not opens(subs)
        assert not all(opens(bare, "X-Forwarded-For: 192.0.2.1") for _ in range(1_024))
        assert opens(bare, "X-Forwarded-For: 192.0.2.1, 192.0.2.2")
        assert not opens(bare, "X-Forwarded-For: 192.0.2.1:4711")
        assert not opens(bare, "X-Forwarded-For: [::ffff:192.0.2.1]:4711")


def test_native_connections_without_a_key_keep_nobody_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    limit_files("1024", tmp_path, monkeypatch)
    with running(tmp_path) as venue, ExitStack() as stack:
        gateway = tomllib.loads((venue.dir / "cluster.toml").read_text())["gateway"][0]
        host, port = gateway["address"].split(":")
        logon = varints(LOGON, VERSION, 0, 0, 0)

        def is_greeted(source: str) -> bool:
            link = stack.enter_context(socket.create_connection((host, port), 30, (source, 0)))
            with suppress(ConnectionError):
                link.sendall(len(logon).to_bytes(4, "little") + logon)
                return bool(link.recv(1))
            return False

        for _ in range(1_024):
            is_greeted("127.0.0.2")
        eventually(lambda: all(is_greeted("127.0.0.1") for _ in range(100)))
        assert venue.post("/info", {"type": "meta"}).ok


@pytest.mark.parametrize("files", ["1024", "$(ulimit -Hn)"], ids=["few_files", "all_files"])
def test_a_stranger_with_all_its_sockets_keeps_no_other_out(
    files: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    most = limit_files(files, tmp_path, monkeypatch)
    with running(tmp_path) as venue, ExitStack() as stack:
        url = urlparse(venue.url)

        def listen() -> websocket.WebSocket:
            raw = socket.create_connection((url.hostname, url.port), 30, ("127.0.0.2", 0))
            made = websocket.create_connection(f"ws://{url.netloc}/ws", origin=STRANGER, socket=raw)
            return stack.enter_context(closing(made))

        earlier = listen()
        with pytest.raises(websocket.WebSocketBadStatusException, match="429"):
            for _ in range(min(4_097, most // 2)):
                stack.callback(open_socket(venue, ExitStack()).shutdown)
        for listener in (earlier, listen()):
            listener.send(json.dumps({"method": "ping"}))
            assert json.loads(listener.recv())["channel"] == "pong"


def test_subscriptions_and_reads_are_not_held_as_trees(venue: Venue) -> None:
    before, nested = memory(venue, "VmRSS"), json.loads("[" * 100 + "]" * 100)
    with ExitStack() as stack:
        for _ in range(4):
            stranger = open_socket(venue, stack)
            for number in range(1_000):
                feed = {"type": "notification", "user": f"0x{number:040x}", "x": [nested] * 4}
                stranger.send(json.dumps({"method": "subscribe", "subscription": feed}))
                assert json.loads(stranger.recv())["data"]["subscription"] == feed
        refused = venue.post("/info", {"type": "meta", "x": [nested] * 5_000})
        assert refused.status_code == 422 and "arrays and objects" in refused.text
        assert memory(venue, "VmRSS") - before < 200 * MIB


def test_a_revoked_wallets_actions_stay_out_of_the_log(venue: Venue) -> None:
    def forwarded() -> int:
        sleep(1)
        metrics = requests.get(venue.url + "/metrics", timeout=30).text
        return int(re.findall(r"(?m)^kestrel_gateway_ops_total\S* (\d+)", metrics)[0])

    ann, thief = Customer(venue), Account.create()
    own = ann.read("kestrelAccount")["address"]
    for agent in thief, Account.create():
        approval = {"type": "approveAgent", "agentAddress": agent.address, "agentName": "bot"}
        assert send(venue.url, bound(ann.key, approval, own)).json()["status"] == "ok"
    cancels = {"type": "cancel", "cancels": [{"a": 0, "o": 1}] * 999}
    assert send(venue.url, bound(thief.key.hex(), cancels, own)).json()["status"] == "err"
    before = forwarded()
    for _ in range(20):
        assert send(venue.url, bound(thief.key.hex(), cancels, own)).json()["status"] == "err"
    assert forwarded() - before < 5 * 999
