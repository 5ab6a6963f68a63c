"""A subscription tells only what was, all of it, and in messages that clients can take."""

import json
import os
import re
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import product
from pathlib import Path
from threading import Event
from typing import Any

import pytest
import requests
import websocket
from chaos_clients import over_http
from conftest import Venue, eventually, freeze, running
from eth_account import Account
from hyperliquid.exchange import Exchange
from sockets import follow, until
from trading import GTC, IOC, cancel, rest, status


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    with running(tmp_path_factory.mktemp("venue"), "--no-oracle") as venue:
        yield venue


def test_a_socket_that_joins_a_busy_account_is_told_what_an_older_one_was(venue: Venue) -> None:
    maker, taker, stop = venue.exchange(0), venue.exchange(1), Event()
    user = maker.wallet.address

    def trade(oid: int) -> None:
        size = 100
        while not stop.is_set():
            size += 1
            maker.modify_order(oid, "ETH", True, size / 100, 2400 + size % 50, GTC)
            taker.order("ETH", False, 0.01, 2400, IOC)

    def states(messages: list[Any]) -> set[str]:
        return {json.dumps(it) for rows in messages for it in rows}

    with follow(venue, "orderUpdates", user=user) as first, ThreadPoolExecutor() as pool:
        (oid,) = rest(maker, "ETH", True, 1, [2400])
        trading, told = pool.submit(trade, oid), set()
        try:
            for _ in range(15):
                with follow(venue, "orderUpdates", user=user) as late:
                    told |= states([json.loads(late.recv())["data"] for _ in range(3)])
        finally:
            stop.set()
        trading.result()
        cancel(maker, "ETH", [oid])
        assert told <= states(until(first, lambda rows: rows[-1]["status"] == "canceled"))


def ask(socket: Any, method: str, kind: str, user: str) -> list[Any]:
    """Gives the messages that come before the response."""
    socket.send(json.dumps({"method": method, "subscription": {"type": kind, "user": user}}))
    heard = [json.loads(socket.recv())]
    while heard[-1]["channel"] != "subscriptionResponse" or "kestrelPending" in heard[-1]["data"]:
        heard.append(json.loads(socket.recv()))
    return heard[:-1]


def test_subscriptions_that_come_and_go_cost_another_no_fill_and_repeat_none(venue: Venue) -> None:
    maker, taker, stop = venue.exchange(0), venue.exchange(1), Event()
    user, heard = maker.wallet.address, []

    def trade() -> None:
        while not stop.is_set():
            taker.order("ETH", False, 0.01, 2400, IOC)

    with follow(venue, "userFills", user=user) as socket, ThreadPoolExecutor() as pool:
        rest(maker, "ETH", True, 20, [2400])
        trading = pool.submit(trade)
        try:
            for _, method in product(range(8), ("subscribe", "unsubscribe")):
                for kind in "orderUpdates", "userEvents":
                    heard += ask(socket, method, kind, user)
        finally:
            stop.set()
        trading.result()
        status(taker.order("ETH", False, 0.02, 2400, IOC))
        told = [
            fill for it in heard if it["channel"] == "userFills" for fill in it["data"]["fills"]
        ]
        while not told or told[-1]["sz"] != "0.02":
            told += json.loads(socket.recv())["data"]["fills"]
    assert [it["startPosition"] for it in told] == [str(at / 100) for at in range(len(told))]


def test_a_socket_reads_an_accounts_stream_once_for_all_its_subscriptions(venue: Venue) -> None:
    def connections() -> float:
        text = requests.get(venue.url + "/metrics", timeout=30).text
        counts = dict(re.findall(r"(?m)^\w*connections_(opened|closed)\S* (\S+)", text))
        return float(counts["opened"]) - float(counts["closed"])

    user, sockets = venue.wallets[0]["address"], 20
    with ExitStack() as stack:
        for _ in range(sockets):
            socket = stack.enter_context(follow(venue, "userFills", user=user))
            for kind in "orderUpdates", "userEvents":
                ask(socket, "subscribe", kind, user)
        venue.let_pass(1)
        eventually(lambda: sockets <= connections() < 2 * sockets)


def test_a_large_block_comes_in_pieces_and_a_cut_snapshot_says_so(venue: Venue) -> None:
    maker, taker = venue.exchange(2), venue.exchange(1)
    user, oids = maker.wallet.address, rest(maker, "ETH", False, 0.01, [2500.0] * 4_500)
    sweep = {"coin": "ETH", "is_buy": True, "sz": 9, "limit_px": 2500, "order_type": IOC}

    def pages(socket: Any) -> list[list[int]]:
        heard = until(socket, lambda it: it["fills"] and it["fills"][-1]["oid"] == oids[-1])
        return [[it["oid"] for it in message["fills"]] for message in heard]

    with follow(venue, "userFills", user=user) as early:
        taker.bulk_orders([sweep | {"reduce_only": False}] * 5)
        with follow(venue, "userFills", user=user) as late:
            for heard in (pages(early), pages(late)):
                assert max(map(len, heard)) <= 2_000
                assert [it for page in heard for it in page] == oids
    with follow(venue, "orderUpdates", user=user) as socket:
        assert "kestrelSince" in socket.confirmation


def test_a_stop_that_cannot_trade_is_told_and_an_immediate_order_is_not(venue: Venue) -> None:
    trader = venue.exchange(3)
    stop = {"trigger": {"triggerPx": 64_000, "isMarket": True, "tpsl": "sl"}}
    with follow(venue, "userEvents", user=trader.wallet.address) as socket:
        trader.order("BTC", False, 0.01, 64_000, IOC)
        oid = status(trader.order("BTC", True, 0.01, 64_000, stop))["resting"]["oid"]
        assert json.loads(socket.recv())["data"] == {"nonUserCancel": [{"coin": "BTC", "oid": oid}]}


def test_a_repeated_book_is_the_book_of_its_time(venue: Venue) -> None:
    maker = venue.exchange(3)
    with follow(venue, "l2Book", coin="SOL") as socket:
        for _ in range(8):
            rest(maker, "SOL", True, 1, [100])
            time.sleep(0.42)
        books = until(socket, lambda it: it["levels"][0] and it["levels"][0][0]["n"] == 8)
    times = [it["timestamp"] for it in maker.info.open_orders(maker.wallet.address)]
    for book in books:
        assert sum(it["n"] for it in book["levels"][0]) == sum(it <= book["time"] for it in times)


def test_a_gateway_that_is_behind_gives_no_old_fill_as_news(venue: Venue) -> None:
    taker = Exchange(Account.from_key(venue.wallets[1]["private_key"]), venue.urls[1])
    rest(venue.exchange(0), "SOL", False, 2, [151])
    subscription = {"type": "userEvents", "user": taker.wallet.address}
    with closing(websocket.create_connection(venue.url.replace("http", "ws") + "/ws", 30)) as ws:
        freeze(venue.pid("gateway-1"))
        try:
            taker.order("SOL", True, 1, 151, IOC)
            time.sleep(3)
            ws.send(json.dumps({"method": "subscribe", "subscription": subscription}))
        finally:
            os.kill(venue.pid("gateway-1"), signal.SIGCONT)
        asked = time.time()
        assert json.loads(ws.recv())["channel"] == "subscriptionResponse"
        waited = time.time() - asked
        oid = status(taker.order("SOL", True, 1, 151, IOC))["filled"]["oid"]
        # It cannot tell where in its wait the client asked.
        assert json.loads(ws.recv())["data"]["fills"][0]["oid"] == oid or waited > 2


def test_fills_come_under_hummingbots_name_for_user_events(venue: Venue) -> None:
    taker = venue.exchange(5)
    rest(venue.exchange(6), "SOL", False, 1, [151])
    with follow(venue, "user", user=taker.wallet.address) as socket:
        oid = status(taker.order("SOL", True, 1, 151, IOC))["filled"]["oid"]
        message = json.loads(socket.recv())
    assert (message["channel"], message["data"]["fills"][0]["oid"]) == ("user", oid)


def test_a_crowd_that_subscribes_at_once_is_served(tmp_path: Path) -> None:
    with running(tmp_path) as venue, ExitStack() as stack:
        url, user = venue.url.replace("http", "ws") + "/ws", venue.wallets[0]["address"]
        kinds = ["userFills", "orderUpdates", "userEvents", "userFundings"]
        crowd = [
            stack.enter_context(closing(websocket.create_connection(url, 120))) for _ in range(500)
        ]
        gateway = venue.pid("gateway-1")
        freeze(gateway)
        for socket, kind in product(crowd, kinds):
            subscription = {"type": kind, "user": user}
            socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))
        os.kill(gateway, signal.SIGCONT)
        for socket, _ in product(crowd, kinds):
            while (message := json.loads(socket.recv()))["channel"] != "subscriptionResponse":
                assert message["channel"] != "error", message


def test_a_subscription_waits_for_an_outage_and_ends_no_other(tmp_path: Path) -> None:
    with running(tmp_path) as venue:
        maker, user = venue.exchange(0), venue.wallets[0]["address"]
        (oid,) = rest(maker, "SOL", True, 1, [140])
        replicas = [venue.pid(f"replica-{it}") for it in (1, 2, 3)]
        with follow(venue, "userFills", user=user) as socket:
            for pid in replicas:
                freeze(pid)
            subscription = {"type": "orderUpdates", "user": user}
            socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))
            time.sleep(5)
            for pid in replicas:
                os.kill(pid, signal.SIGCONT)
            assert until(socket, lambda it: isinstance(it, list))[-1][0]["order"]["oid"] == oid


def test_user_events_that_wait_tell_what_was_removed_meanwhile(tmp_path: Path) -> None:
    with running(tmp_path) as venue:
        maker, user = venue.exchange(0), venue.wallets[0]["address"]
        (oid,) = rest(maker, "SOL", True, 1, [140])
        assert maker.schedule_cancel(int(time.time() * 1000) + 9_000)["status"] == "ok"
        replicas = [venue.pid(f"replica-{it}") for it in (1, 2, 3)]
        with follow(venue, "allMids") as socket:
            for pid in replicas:
                freeze(pid)
            time.sleep(2)
            subscription = {"type": "userEvents", "user": user}
            socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))
            time.sleep(8)
            freeze(venue.pid("gateway-1"))
            for pid in replicas:
                os.kill(pid, signal.SIGCONT)
            read = {"type": "openOrders", "user": user}
            eventually(lambda: over_http(venue.urls[1], "/info", read) == (200, []), 60)
            os.kill(venue.pid("gateway-1"), signal.SIGCONT)
            told = until(socket, lambda it: "nonUserCancel" in it)[-1]
            assert told == {"nonUserCancel": [{"coin": "SOL", "oid": oid}]}
