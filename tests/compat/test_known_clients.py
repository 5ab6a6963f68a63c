"""What some clients need and do not get. Each test is expected to fail."""

import json
import os
import signal
from contextlib import closing

import pytest
import websocket
from conftest import Venue, eventually
from sockets import follow
from test_makers import ETH, Maker
from trading import IOC, rest, status


class BugShows(Exception):
    pass


known = pytest.mark.xfail(raises=BugShows, strict=True)


@known
def test_known_user_events_repeat_no_missed_fill(venue: Venue) -> None:
    """It is the only feed of fills that NautilusTrader and Hummingbot follow."""
    taker = venue.exchange(1)
    rest(venue.exchange(0), "ETH", False, 2, [2500])
    missed = status(taker.order("ETH", True, 1, 2500, IOC))["filled"]["oid"]
    after = venue.info(type="userFills", user=taker.wallet.address)[0]["time"] + 2_000
    eventually(lambda: venue.info(type="l2Book", coin="ETH")["time"] > after)
    with follow(venue, "userEvents", user=taker.wallet.address) as socket:
        taker.order("ETH", True, 1, 2500, IOC)
        if json.loads(socket.recv())["data"]["fills"][0]["oid"] != missed:
            raise BugShows


@known
def test_known_refused_post_is_no_string(venue: Venue) -> None:
    with follow(venue, "trades", coin="BTC") as socket:
        request = {"type": "info", "payload": {"type": "nothing"}}
        socket.send(json.dumps({"method": "post", "id": 1, "request": request}))
        answer = next(it for it in map(json.loads, socket) if it["channel"] == "post")
    assert answer["data"]["response"]["type"] == "error"
    if not isinstance(answer["data"]["response"]["payload"], str):
        raise BugShows


@known
def test_known_socket_of_an_outages_first_seconds_waits_too_long_for_nktkas(venue: Venue) -> None:
    pids = [venue.pid(f"replica-{it}") for it in range(1, 6)]
    subscription = {"type": "userFills", "user": venue.exchange(0).wallet.address}
    url = venue.url.replace("http", "ws") + "/ws"
    with closing(websocket.create_connection(url, 60)) as socket:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))
            # That warning takes 10 s, and the socket is still open.
            if "gets no blocks" in socket.recv():
                raise BugShows
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


@known
def test_known_unfilled_ioc_has_a_status_that_hummingbot_lacks(venue: Venue) -> None:
    """Hyperliquid has that status too. Hummingbot's listener raises at it, and sleeps for 5 s."""
    venue.command("cluster", "wait")
    taker = venue.exchange(2)
    taker.order("SOL", True, 1, 149, IOC)
    told = venue.info(type="historicalOrders", user=taker.wallet.address)[0]
    if told["status"] == "iocCancelRejected":
        raise BugShows


@known
def test_known_woken_gateways_empty_ladder_pulls_new_quotes(venue: Venue) -> None:
    """The test holds the action back, as a gateway that hangs would."""
    venue.command("cluster", "wait")
    with closing(Maker(venue, 1, wallet=3)) as old, closing(Maker(venue, wallet=3)) as new:
        old.do("kestrelCancelOnDisconnect", withinMs=60_000)
        late = old.sign("kestrelQuote", quotes=[{"asset": ETH, "bids": [], "asks": []}])
        new.do("kestrelCancelOnDisconnect", withinMs=60_000)
        new.bid_in_both()
        if old.answer(late).get("status") == "ok" and "ETH" not in new.coins():
            raise BugShows
