"""What keeps a bot's socket and reads alive, and what bounds the memory that a socket can hold."""

import asyncio
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Event
from typing import Any

import ccxt.pro
import pytest
import requests
import websocket
from conftest import Venue, eventually, freeze
from eth_account import Account
from hyperliquid.utils.signing import sign_l1_action
from test_makers import REPLICAS, frozen
from trading import connect as connect_ccxt
from trading import now, rest


def connect(venue: Venue) -> "closing[websocket.WebSocket]":
    return closing(websocket.create_connection(venue.url.replace("http", "ws") + "/ws", 30))


def say(socket: websocket.WebSocket, **message: Any) -> Any:
    socket.send(json.dumps(message))
    return json.loads(socket.recv())


def test_padding_is_neither_kept_nor_echoed(venue: Venue) -> None:
    with connect(venue) as socket:
        padded = {"type": "trades", "coin": "ETH", "padding": [0] * 100_000}
        assert "at most 1024 bytes" in say(socket, method="subscribe", subscription=padded)["data"]
        assert len(say(socket, method="x" * 500_000)["data"]) < 1_000
    assert len(venue.post("/info", {"type": "x" * 500_000}).text) < 1_000


def test_posted_reads_wait_their_turn_and_are_all_answered(venue: Venue) -> None:
    request = {"type": "info", "payload": {"type": "allMids"}}
    with connect(venue) as socket:
        for number in range(600):
            socket.send(json.dumps({"method": "post", "id": number, "request": request}))
        replies = [json.loads(socket.recv())["data"] for _ in range(600)]
    assert {(it["id"], it["response"]["type"]) for it in replies} == {
        (number, "info") for number in range(600)
    }


def test_every_post_is_answered_and_actions_run_in_the_order_sent(venue: Venue) -> None:
    wallet, first = venue.exchange(0).wallet, now() - 10_000
    bid = {"a": 2, "b": True, "p": "140", "s": "1", "r": False, "t": {"limit": {"tif": "Gtc"}}}
    posts: list[Any] = [{"type": "neither"}]
    for cloid in (f"0x{it:032x}" for it in range(600)):
        for action in (
            {"type": "order", "orders": [bid | {"c": cloid}], "grouping": "na"},
            {"type": "cancelByCloid", "cancels": [{"asset": 2, "cloid": cloid}]},
        ):
            nonce = first + len(posts)
            signature = sign_l1_action(wallet, action, None, nonce, None, False)
            payload = {"action": action, "nonce": nonce, "signature": signature}
            posts.append({"type": "action", "payload": payload})
    with connect(venue) as socket:
        for number, request in enumerate(posts):
            socket.send(json.dumps({"method": "post", "id": number, "request": request}))
        replies = [json.loads(socket.recv())["data"] for _ in posts]
    answers = {it["id"]: it["response"]["payload"] for it in replies}
    assert answers.pop(0)["code"] == 422
    # A busy gateway may refuse some. The cancel of each order that it took must find that.
    for number in range(1, len(posts), 2):
        pair = [answers[number], answers[number + 1]]
        if all("code" not in it for it in pair):
            assert pair[1]["response"]["data"]["statuses"] == ["success"], pair
    assert sum(it.get("status") == "ok" for it in answers.values()) > 128


def test_look_ups_of_signers_wait_their_turn(venue: Venue) -> None:
    """Each of these actions takes four queries, and a gateway has 1,024 places for those."""
    action = {"leverage": 1, "isCross": True, "asset": 0, "type": "updateLeverage"}
    signature = sign_l1_action(Account.create(), action, None, nonce := now(), None, False)
    request = {
        "type": "action",
        "payload": {"action": action, "nonce": nonce, "signature": signature},
    }
    with connect(venue) as socket:
        with frozen(venue, *REPLICAS):
            for number in range(1_000):
                socket.send(json.dumps({"method": "post", "id": number, "request": request}))
            time.sleep(0.3)
        answers = [str(socket.recv()) for _ in range(1_000)]
        assert not [it for it in answers if "too many queries" in it]
        assert any("does not exist" in it for it in answers)
    eventually(lambda: venue.info(type="exchangeStatus")["specialStatuses"] is None)


def test_ccxt_raises_for_a_posted_action_that_is_refused_or_in_doubt(venue: Venue) -> None:
    (oid,) = rest(venue.exchange(1), "SOL", True, 1, [139])
    pids = [venue.pid(f"replica-{it}") for it in range(1, 6)]

    async def cancel_in_an_outage() -> None:
        async with connect_ccxt(venue, 1, ccxt.pro) as client:
            await client.create_order_ws("SOL/USDC:USDC", "limit", "buy", 1, 138)
            for pid in pids:
                freeze(pid)
            for _ in range(3):
                with pytest.raises((ccxt.RequestTimeout, ccxt.ExchangeError)) as failure:
                    await client.cancel_order_ws(str(oid), "SOL/USDC:USDC")
                assert failure.type is ccxt.RequestTimeout or '"code":503' in str(failure.value)

    try:
        asyncio.run(cancel_in_an_outage())
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    venue.run("cluster", "wait")
    eventually(lambda: venue.info(type="exchangeStatus")["specialStatuses"] is None)


def test_a_cursor_beyond_the_end_is_refused_and_the_socket_lives(venue: Venue) -> None:
    with connect(venue) as socket:
        ahead = {"type": "kestrelStream", "stream": {"trades": 0}, "after": 10**9}
        assert say(socket, method="subscribe", subscription=ahead)["channel"] == "error"
        assert say(socket, method="ping")["channel"] == "pong"


def test_a_socket_tells_an_orders_fills_before_its_end(venue: Venue) -> None:
    """NautilusTrader drops a fill of an order that is cancelled."""
    maker, taker = venue.exchange(0), venue.exchange(1)
    with connect(venue) as socket:
        for kind in ("userEvents", "orderUpdates"):
            subscription = {"type": kind, "user": taker.wallet.address}
            socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))
            while json.loads(socket.recv())["channel"] != "subscriptionResponse":
                pass
        for _ in range(20):
            maker.order("SOL", False, 1, 150, {"limit": {"tif": "Gtc"}})
            answer = taker.order("SOL", True, 3, 150, {"limit": {"tif": "Ioc"}})
            oid = answer["response"]["data"]["statuses"][0]["filled"]["oid"]
            about_it = (it for it in iter(socket.recv, "") if f'"oid":{oid}' in it)
            assert '"fills"' in next(it for it in about_it if '"fills"' in it or "canceled" in it)


def test_a_socket_with_prices_outlives_the_loss_of_every_replica(venue: Venue) -> None:
    """The official SDK never reconnects."""
    with connect(venue) as socket:
        say(socket, method="subscribe", subscription={"type": "allMids"})
        with frozen(venue, *REPLICAS):
            eventually(lambda: venue.post("/info", {"type": "meta"}).status_code == 503)
            time.sleep(1)
        assert [json.loads(socket.recv())["channel"] for _ in range(8)] == ["allMids"] * 8


def test_a_socket_is_told_that_its_gateway_gets_no_blocks(venue: Venue) -> None:
    pids = [venue.pid(f"replica-{it}") for it in range(1, 6)]

    async def listen() -> None:
        async with connect_ccxt(venue, 2, ccxt.pro) as client:
            trades = asyncio.ensure_future(client.watch_trades("BTC/USDC:USDC"))
            await client.watch_order_book("BTC/USDC:USDC")
            for pid in pids:
                freeze(pid)
            with pytest.raises(ccxt.ExchangeError, match="gets no blocks"):
                await asyncio.wait_for(trades, 60)

    with connect(venue) as socket:
        say(socket, method="subscribe", subscription={"type": "trades", "coin": "BTC"})
        try:
            asyncio.run(listen())
            assert "gets no blocks" in socket.recv()
            assert say(socket, method="ping")["channel"] == "error", "the next warning, and no pong"
            with pytest.raises(websocket.WebSocketBadStatusException, match="503"), connect(venue):
                pass
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        venue.run("cluster", "wait")
        eventually(lambda: venue.post("/info", {"type": "meta"}).ok)
        eventually(lambda: say(socket, method="ping")["channel"] == "pong")
    eventually(lambda: venue.info(type="exchangeStatus")["specialStatuses"] is None)


def test_a_subscription_that_waits_out_an_outage_is_answered_meanwhile(venue: Venue) -> None:
    """nktkas would give it up after 10 s."""
    venue.run("cluster", "wait")
    subscription = {"type": "userFills", "user": venue.exchange(0).wallet.address}
    echo = {"method": "subscribe", "subscription": subscription}
    with connect(venue) as socket:
        with frozen(venue, *REPLICAS):
            pending = {"channel": "subscriptionResponse", "data": echo | {"kestrelPending": True}}
            socket.send(json.dumps(echo))
            told = (it for it in map(json.loads, socket) if it["channel"] != "error")
            assert pending in (json.loads(socket.recv()) for _ in range(2))
        assert next(told)["data"] == echo
        assert next(told)["data"]["isSnapshot"]
    venue.run("cluster", "wait")


def test_reads_do_not_fail_with_the_replica_that_had_them(venue: Venue) -> None:
    stop = Event()

    def poll(url: str) -> set[int]:
        statuses = set()
        while not stop.is_set():
            statuses.add(
                requests.post(url + "/info", json={"type": "meta"}, timeout=30).status_code
            )
        return statuses

    leader = eventually(lambda: venue.info(type="kestrelBoundaries")["leader"])
    followers = [f"replica-{it}" for it in range(1, 6) if it != leader]
    with ThreadPoolExecutor(4) as pool:
        pollers = [pool.submit(poll, url) for url in venue.urls * 2]
        try:
            time.sleep(0.5)
            venue.kill(followers[0])
            venue.kill(followers[-1])
            eventually(lambda: venue.output.read_text().count("Started again") == 2)
        finally:
            stop.set()
        assert [it.result() for it in pollers] == [{200}] * 4
