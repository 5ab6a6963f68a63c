"""The makers' tools, signed by a wallet and posted on a socket."""

import itertools
import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import websocket
from conftest import ROOT, Venue, eventually, freeze, running
from eth_account import Account
from hyperliquid.utils.signing import sign_l1_action
from sockets import post, send_action
from trading import IOC, now, status, statuses

ETH, SOL = 1, 2
REPLICAS = [f"replica-{it}" for it in range(1, 6)]
NONCES = itertools.count(now())


class Maker:
    def __init__(self, venue: Venue, gateway: int = 0, wallet: int = 0) -> None:
        self.venue, self.wallet = venue, Account.from_key(venue.wallets[wallet]["private_key"])
        url = venue.urls[gateway].replace("http", "ws", 1) + "/ws"
        self.socket: Any = websocket.create_connection(url, 30)

    def close(self) -> None:
        self.socket.shutdown()

    def sign(self, kind: str, **fields: Any) -> Any:
        action, nonce = {"type": kind, **fields}, next(NONCES)
        signature = sign_l1_action(self.wallet, action, None, nonce, None, False)
        return {"action": action, "nonce": nonce, "signature": signature}

    def send(self, signed: Any) -> None:
        send_action(self.socket, signed)

    def post(self, signed: Any) -> Any:
        return post(self.socket, signed)

    def answer(self, signed: Any) -> Any:
        """The same, where an `error` may come first."""
        self.send(signed)
        return next(self.answers(), {})

    def answers(self) -> Iterator[Any]:
        heard = map(json.loads, iter(self.socket.recv, ""))
        return (it["data"]["response"]["payload"] for it in heard if it["channel"] == "post")

    def act(self, kind: str, **fields: Any) -> Any:
        return self.post(self.sign(kind, **fields))

    def do(self, kind: str, **fields: Any) -> None:
        assert self.act(kind, **fields) == {"status": "ok", "response": {"type": "default"}}

    def lease(self, **fields: Any) -> int:
        """Gives its nonce."""
        signed = self.sign("kestrelCancelOnDisconnect", **fields)
        assert self.post(signed) == {"status": "ok", "response": {"type": "default"}}
        return int(signed["nonce"])

    def bid(self, asset: int, *bids: tuple[str, str]) -> Any:
        return status(self.act("kestrelQuote", quotes=[{"asset": asset, "bids": bids, "asks": []}]))

    def bid_in_both(self) -> None:
        both = [(ETH, "2400"), (SOL, "140")]
        quotes = [{"asset": asset, "bids": [[price, "1"]], "asks": []} for asset, price in both]
        for it in statuses(self.act("kestrelQuote", quotes=quotes)):
            assert it["quoted"]["kept"] or "placed" in it["quoted"]["changes"][0], it

    def orders(self) -> Any:
        return self.venue.info(type="openOrders", user=self.wallet.address)

    def coins(self) -> list[str]:
        return sorted(it["coin"] for it in self.orders())


@contextmanager
def frozen(venue: Venue, *nodes: str) -> Iterator[None]:
    """It ends once the venue takes orders again at every gateway."""
    pids = [venue.pid(it) for it in nodes]
    for pid in pids:
        freeze(pid)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        venue.run("cluster", "wait")
        eventually(lambda: venue.post("/info", {"type": "meta"}).ok)
        venue.wait_for_fresh_marks()


@pytest.fixture
def maker(venue: Venue) -> Iterator[Maker]:
    with closing(Maker(venue)) as maker:
        maker.do("kestrelCancelAll")
        yield maker


def test_the_example_runs(venue: Venue) -> None:
    command = [sys.executable, str(ROOT / "examples/quote.py"), str(venue.dir)]
    assert subprocess.check_output(command, text=True, timeout=120).splitlines() == [
        "around 2500: 0 quotes kept, 6 changes",
        "around 2501: 4 quotes kept, 4 changes",
    ]


def test_a_mass_quote_tells_each_change(maker: Maker) -> None:
    first = maker.bid(ETH, ("2402", "1"), ("2401", "1"), ("2400", "1"))["quoted"]["changes"]
    gone, shrunk, kept = (it["placed"]["oid"] for it in first)
    second = maker.bid(ETH, ("2401", "0.5"), ("2400", "1"), ("2399", "2"), ("2398", "0.0001"))
    *changes, refused = second["quoted"]["changes"]
    new = changes[-1]["placed"]["oid"]
    assert changes == [
        {"canceled": {"oid": gone}},
        {"resized": {"oid": shrunk, "px": "2401.0", "sz": "0.5"}},
        {"placed": {"oid": new, "px": "2399.0", "sz": "2.0", "side": "B"}},
    ]
    assert "invalid size" in refused["error"] and new not in (gone, shrunk, kept)
    assert 2**52 <= new < 2**53
    assert "best first" in maker.bid(ETH, ("2400", "1"), ("2401", "1"))["error"]
    assert "invalid price" in maker.bid(ETH, ("cheap", "1"))["error"]
    assert maker.act("kestrelQuote", quotes=[{"asset": ETH, "bid": [], "asks": []}])["code"] == 422
    sizes = {it["oid"]: it["sz"] for it in maker.orders()}
    assert sizes == {shrunk: "0.5", kept: "1.0", new: "2.0"}
    assert status(maker.act("cancel", cancels=[{"a": ETH, "o": new}])) == "success"


def test_cancel_all_takes_one_market_or_all(maker: Maker) -> None:
    maker.bid_in_both()
    assert maker.act("kestrelCancelAll", coin="ETH")["code"] == 422
    maker.do("kestrelCancelAll", asset=ETH)
    assert maker.coins() == ["SOL"]
    maker.do("kestrelCancelAll")
    assert maker.coins() == []


def test_protection_pulls_and_freezes_the_quotes(maker: Maker, venue: Venue) -> None:
    assert "windowMs" in maker.act("kestrelProtect", asset=ETH, size="2000")["response"]
    maker.do("kestrelProtect", asset=ETH, windowMs=60_000, size="2000")
    maker.bid(ETH, ("2499", "1"), ("2498", "1"))
    assert status(venue.exchange(1).order("ETH", False, 2, 2498, IOC))["filled"]["totalSz"] == "1.0"
    (told,) = venue.info(type="kestrelProtections", user=maker.wallet.address)
    assert (told["asset"], told["size"], told["isFrozen"]) == (ETH, "2000.0", True)
    assert "error" in maker.bid(ETH, ("2499", "1"))["quoted"]["changes"][-1]
    assert maker.coins() == []
    maker.do("kestrelProtect", asset=ETH)
    assert "placed" in maker.bid(ETH, ("2499", "1"))["quoted"]["changes"][-1]


def test_quotes_go_as_soon_as_their_socket_closes(maker: Maker, venue: Venue) -> None:
    lease = maker.sign("kestrelCancelOnDisconnect", withinMs=60_000, assets=[ETH])
    assert venue.post("/exchange", lease).status_code == 400
    assert maker.post(lease)["status"] == "ok"
    maker.bid_in_both()
    with closing(Maker(venue, gateway=1)) as other:
        assert "Sign a new one" in other.post(lease)["response"]
        other.do("kestrelCancelOnDisconnect", withinMs=60_000)
        other.do("kestrelCancelOnDisconnect")
    for _ in range(3):
        maker.do("noop")
    assert maker.coins() == ["ETH", "SOL"]
    maker.close()
    eventually(lambda: maker.coins() == ["SOL"])


def test_quotes_stay_while_their_client_reads_and_go_when_it_hangs(maker: Maker) -> None:
    maker.do("kestrelCancelOnDisconnect", withinMs=4_000)
    maker.bid_in_both()
    # Each is answered as it is read. Six outlast the lease by half.
    for _ in range(6):
        assert maker.socket.recv_data(control_frame=True)[0] == websocket.ABNF.OPCODE_PING
    assert maker.coins() == ["ETH", "SOL"]
    eventually(lambda: maker.coins() == [])
    maker.bid_in_both()
    maker.close()
    eventually(lambda: maker.coins() == [])


def test_a_maker_that_moves_from_a_frozen_gateway_keeps_the_quotes_that_it_covers_again(
    venue: Venue,
) -> None:
    with closing(Maker(venue, gateway=1)) as old, closing(Maker(venue)) as new:
        nonce = old.lease(withinMs=60_000)
        old.bid_in_both()
        with frozen(venue, "gateway-2"):
            old.close()
            new.lease(withinMs=60_000, assets=[ETH], replaces=nonce)
            assert new.coins() == ["ETH"]
        venue.let_pass(1)
        assert new.coins() == ["ETH"]
    eventually(lambda: new.coins() == [])


def test_a_socket_that_closes_in_an_outage_has_its_quotes_pulled_after_it(
    maker: Maker, venue: Venue
) -> None:
    maker.do("kestrelCancelOnDisconnect", withinMs=60_000)
    maker.bid_in_both()
    with frozen(venue, *REPLICAS):
        eventually(lambda: venue.post("/info", {"type": "meta"}).status_code == 503)
        maker.close()
        eventually(lambda: venue.post("/exchange", maker.sign("noop")).status_code == 503)
    orders = {"type": "openOrders", "user": maker.wallet.address}
    eventually(lambda: venue.post("/info", orders).json() == [])


def leave_a_wider_lease_in_doubt(maker: Maker) -> Any:
    """Gives none if it came too late: a leader takes it only in an outage's first 200 ms or so."""
    maker.do("kestrelCancelOnDisconnect", withinMs=60_000, assets=[ETH])
    maker.bid(ETH, ("2400", "1"))
    lease, venue = maker.sign("kestrelCancelOnDisconnect", withinMs=60_000), maker.venue
    leader = f"replica-{eventually(lambda: venue.info(type='kestrelBoundaries')['leader'])}"
    with frozen(venue, *[it for it in REPLICAS if it != leader][:3]):
        maker.send(lease)
        if '"code":503' in (first := maker.socket.recv()):
            return None
        assert re.search(r'Post 1: .* id=1"', first)
        assert "504" in maker.socket.recv()
    return lease


def test_a_lease_in_doubt_ends_with_its_socket_and_its_resend_is_accepted(venue: Venue) -> None:
    for resends in (True, False):
        with closing(Maker(venue)) as maker:
            wider = eventually(partial(leave_a_wider_lease_in_doubt, maker), 120)
            assert not resends or maker.answer(wider)["status"] == "ok"
        eventually(lambda: maker.coins() == [])


def test_a_gateway_that_wakes_places_no_quote_of_a_maker_that_has_left(venue: Venue) -> None:
    venue.let_marks_last()
    with closing(Maker(venue, gateway=1)) as old, closing(Maker(venue)) as new:
        old.do("kestrelCancelOnDisconnect", withinMs=2_000)
        # So many that the venue forgets the lease's session as soon as that has run out.
        for _ in range(150):
            old.send(old.sign("noop"))
        assert all('"ok"' in old.socket.recv() for _ in range(150))
        old.bid_in_both()
        with frozen(venue, "gateway-2"):
            quotes = [{"asset": ETH, "bids": [["2401", "1"]], "asks": []}]
            old.send(old.sign("kestrelQuote", quotes=quotes))
            eventually(lambda: new.coins() == [])
            new.do("noop")
        with suppress(OSError, websocket.WebSocketConnectionClosedException):
            while old.socket.recv():
                pass
        venue.let_pass(1)
        assert new.coins() == []


def test_a_second_process_of_a_wallet_keeps_no_quotes_of_the_first_up(venue: Venue) -> None:
    with closing(Maker(venue, 1, wallet=2)) as first, closing(Maker(venue, wallet=2)) as second:
        first.lease(withinMs=60_000)
        first.bid_in_both()
        second.lease(withinMs=60_000)
        first.close()
        eventually(lambda: second.coins() == [])


def test_a_maker_that_moves_with_the_next_nonce_keeps_its_quotes(venue: Venue) -> None:
    with closing(Maker(venue, 1, wallet=4)) as old, closing(Maker(venue, wallet=4)) as new:
        nonce = old.lease(withinMs=4_000)
        old.bid_in_both()
        for wrong in ({"replaces": nonce}, {"withinMs": 60_000, "replaces": 2 * nonce}):
            assert "earlier lease" in new.act("kestrelCancelOnDisconnect", **wrong)["response"]
        new.lease(withinMs=60_000, assets=[ETH], replaces=nonce)
        # Its pong would renew the old lease.
        assert "has ended" in json.loads(old.socket.recv())["data"]
        old.close()
        venue.let_pass(1)
        assert new.coins() == ["ETH"]


def test_a_lease_that_a_hung_gateway_delivers_after_two_moves_does_nothing(venue: Venue) -> None:
    """The test holds the second lease and its quote back, as that gateway would."""
    with (
        closing(Maker(venue)) as first,
        closing(Maker(venue, gateway=1)) as hung,
        closing(Maker(venue)) as last,
    ):
        nonce = first.lease(withinMs=60_000)
        lease = hung.sign("kestrelCancelOnDisconnect", withinMs=60_000, replaces=nonce)
        quote = hung.sign(
            "kestrelQuote", quotes=[{"asset": ETH, "bids": [["2300", "1"]], "asks": []}]
        )
        last.lease(withinMs=60_000, replaces=[nonce, lease["nonce"]])
        last.bid_in_both()
        quotes = last.orders()
        for late in (lease, quote):
            assert hung.answer(late) == {"status": "err", "response": "Action already expired."}
        first.close()
        hung.close()
        venue.let_pass(1)
        assert last.orders() == quotes


def test_a_socket_that_closes_after_its_lease_has_run_out_pulls_no_later_order(
    venue: Venue,
) -> None:
    def is_out() -> bool:
        return venue.post("/exchange", maker.sign("noop")).status_code == 503

    def results_of_the_lease() -> list[Any]:
        ask = {"type": "kestrelHistory", "stream": {"account": venue.wallets[3]["account"]}}
        page = venue.post("/info", {**ask, "after": 0})
        updates = [it["item"]["update"] for it in page.json()] if page.ok else []
        return [it["events"] for it in updates if str(lease["nonce"]) in str(it["head"]["answer"])]

    with closing(Maker(venue, wallet=3)) as old, closing(Maker(venue, wallet=3)) as maker:
        lease = old.sign("kestrelCancelOnDisconnect", withinMs=1_500)
        maker.bid_in_both()
        old.send(lease)
        eventually(lambda: maker.coins() == [])
        maker.bid_in_both()
        with frozen(venue, *REPLICAS):
            eventually(is_out)
            old.socket.ping()
            old.socket.sock.shutdown(socket.SHUT_WR)
            while old.socket.sock.recv(4_096):
                pass
            eventually(is_out)
    eventually(lambda: any(it[-1] == "done" for it in results_of_the_lease()))
    assert maker.coins() == ["ETH", "SOL"]
    assert venue.post("/exchange", maker.sign("kestrelCancelAll")).ok


def test_a_gateway_that_stops_answers_its_posts_and_leaves_the_quotes(tmp_path: Path) -> None:
    with running(tmp_path) as venue, closing(Maker(venue, gateway=1)) as maker:
        maker.do("kestrelCancelOnDisconnect", withinMs=60_000)
        maker.bid_in_both()
        order = {"a": ETH, "b": True, "p": "2300", "s": "0.01", "r": False}
        order["t"] = {"limit": {"tif": "Gtc"}}
        with suppress(OSError):
            for count in range(60):
                maker.send(maker.sign("order", orders=[order], grouping="na"))
                if count == 0:
                    eventually(lambda: len(maker.orders()) == 3)
                if count == 30:
                    os.kill(venue.pid("gateway-2"), signal.SIGTERM)
                time.sleep(0.005)
        # `recv` would answer the close, when the gateway may be gone.
        frames = iter(maker.socket.recv_frame, None)
        frames = itertools.takewhile(lambda it: it.opcode != websocket.ABNF.OPCODE_CLOSE, frames)
        answered = sum(b"resting" in it.data for it in frames)
        venue.let_pass(0.5)
        assert answered > 0 and len(maker.orders()) == 2 + answered
