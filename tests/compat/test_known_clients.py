"""What some clients need and do not get. Each test is expected to fail."""

import json

import pytest
from conftest import Venue, eventually
from sockets import follow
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
    after = venue.info(type="userFills", user=taker.wallet.address)[0]["time"] + 4_000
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
def test_known_unfilled_ioc_has_a_status_that_hummingbot_lacks(venue: Venue) -> None:
    """Hyperliquid has that status too. Hummingbot's listener raises at it, and sleeps for 5 s."""
    taker = venue.exchange(2)
    assert "could not immediately match" in status(taker.order("SOL", True, 1, 149, IOC))["error"]
    (told,) = venue.info(type="historicalOrders", user=taker.wallet.address)
    if told["status"] == "iocCancelRejected":
        raise BugShows
