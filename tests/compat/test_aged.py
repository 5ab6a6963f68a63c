"""What has left a small archive still comes from the records, or is refused."""

import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import pytest
import requests
import websocket
from conftest import BINARY, Venue, eventually, hold_ports, running
from hyperliquid.utils.types import Cloid
from sockets import follow
from test_guards import signed
from test_permanent import files, restarted
from test_records import has_block, s3_server, use_s3
from trading import GTC, IOC, cancel, connect, now, paged, rest, status

# An archive ages by what is written, at whatever pace the host allows.
AGEING_S = 480


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    with running(tmp_path_factory.mktemp("venue"), "--archive-mib", "1") as venue:
        yield venue


def settle_a_call(venue: Venue) -> Any:
    """Gives the receipt of a call that the vault cannot make sense of."""
    wallet = venue.wallets[0]
    call = {"type": "kestrelCall", "program": 11, "gasLimit": 100_000, "lateGasLimit": 100_000}
    queued = venue.post("/exchange", signed(wallet["private_key"], call, now())).json()
    ask = {
        "type": "kestrelReceipt",
        "user": wallet["address"],
        "call": queued["response"]["data"]["call"],
    }
    return eventually(lambda: (it := venue.info(**ask))["status"] == "reverted" and it)


def age_out(venue: Venue, churner: Any, user: str) -> None:
    """Waits until the archive has dropped all that has happened so far."""
    history, last_seen = {"type": "historicalOrders", "user": user}, now()

    def has_aged() -> bool:
        cancel(churner, "BTC", rest(churner, "BTC", True, 0.001, [60_000.0] * 9_990))
        return int(venue.post("/info", history).headers.get("kestrel-since", 0)) > last_seen + 1_000

    eventually(has_aged, AGEING_S)


def test_answers_outlive_the_archive(venue: Venue) -> None:
    maker, taker, churner = (venue.exchange(it) for it in range(3))
    user, info, cloid = maker.wallet.address, maker.info, Cloid.from_int(1)
    settled = [settle_a_call(venue) for _ in range(4)]
    oids = rest(maker, "ETH", False, 0.01, [2500.0] * 4_000)
    for _ in range(4):
        taker.order("ETH", True, 10, 2500, IOC)
    maker.order("SOL", True, 1, 140, GTC, cloid=cloid)
    maker.cancel_by_cloid("SOL", cloid)
    (forgotten,) = rest(maker, "SOL", True, 1, [140])
    cancel(maker, "SOL", [forgotten])
    lasting, _ = rest(maker, "SOL", True, 3, [141, 139])
    taker.order("SOL", False, 1, 141, IOC)
    traded = status(maker.order("SOL", True, 1, 142, GTC, cloid=Cloid.from_int(2)))["resting"]
    taker.order("SOL", False, 1, 142, IOC)
    halved = Cloid.from_int(3)
    maker.order("ETH", True, 0.2, 2400, GTC, cloid=halved)
    taker.order("ETH", False, 0.1, 2400, IOC)
    (changed,) = rest(churner, "SOL", True, 10, [143])
    taker.order("SOL", False, 4, 143, IOC)
    churner.modify_order(changed, "SOL", True, 50, 138, GTC)
    cancel(churner, "SOL", [changed])
    last_seen = now()

    def read() -> Any:
        fills = paged(lambda start: info.user_fills_by_time(user, start))
        first_page = info.user_fills_by_time(user, 0)
        return (
            fills,
            first_page,
            info.user_fills(user),
            info.open_orders(user),
            info.query_order_by_oid(user, lasting)["order"]["order"],
            info.user_non_funding_ledger_updates(user, 0),
        )

    before = read()
    assert [it["oid"] for it in before[0][:-1]] == [*oids, lasting, traded["oid"]]
    assert before[0][-2]["cloid"] == traded["cloid"]
    history = {"type": "historicalOrders", "user": user}

    def has_aged() -> bool:
        cancel(churner, "BTC", rest(churner, "BTC", True, 0.001, [60_000.0] * 9_990))
        return int(venue.post("/info", history).headers.get("kestrel-since", 0)) > last_seen + 1_000

    eventually(has_aged, AGEING_S)
    assert read() == before
    for receipt in settled:
        assert venue.info(type="kestrelReceipt", user=user, call=receipt["call"]) == receipt
    assert venue.info(type="kestrelReceipt", user=user, call=10**6)["status"] == "unknown"
    assert info.query_order_by_oid(user, oids[0])["order"]["status"] == "filled"
    for name in (cloid, Cloid.from_int(404)):
        lost = venue.post("/info", {"type": "orderStatus", "user": user, "oid": name.to_raw()})
        assert (lost.status_code, lost.json()) == (206, {"status": "unknownOid"})
    lost = venue.post("/info", {"type": "orderStatus", "user": user, "oid": forgotten})
    assert lost.status_code == 400 and "may lie before" in lost.text
    assert venue.post("/info", history).status_code == 206
    assert info.query_order_by_cloid(user, Cloid.from_int(2))["order"]["status"] == "filled"
    # A later order with its id may have gone unseen.
    assert (
        venue.post("/info", {"type": "orderStatus", "user": user, "oid": oids[0]}).status_code
        == 206
    )
    with follow(venue, "orderUpdates", user=user) as socket:
        assert socket.confirmation["kestrelSince"] > last_seen
    taker.order("ETH", False, 0.1, 2400, IOC)
    assert info.query_order_by_cloid(user, halved)["order"]["status"] == "filled"
    (last, *_) = requests.get(venue.url + "/console/markets/1", timeout=30).json()["trades"]
    assert last[0] > last_seen
    recent = venue.post("/info", {"type": "recentTrades", "coin": "ETH"})
    assert (recent.status_code, [it["sz"] for it in recent.json()]) == (206, ["0.1"])
    gone = info.query_order_by_oid(churner.wallet.address, changed)["order"]
    assert (gone["status"], gone["order"]["sz"], gone["statusTimestamp"]) == (
        "canceled",
        None,
        None,
    )
    assert status(maker.cancel("SOL", lasting)) == "success"
    ended = info.query_order_by_oid(user, lasting)["order"]
    assert ended["status"] == "canceled"
    with follow(venue, "orderUpdates", user=user) as socket:
        assert socket.confirmation["kestrelSince"] > ended["statusTimestamp"]


def test_an_old_orders_size_has_its_fills_from_before_a_modify(venue: Venue) -> None:
    maker, taker, churner = (venue.exchange(it) for it in (3, 4, 2))
    client, user = connect(venue, 3), maker.wallet.address
    (oid,) = rest(maker, "SOL", True, 10, [149])
    taker.order("SOL", False, 4, 149, IOC)

    def sizes() -> Any:
        order = client.fetch_order(str(oid), "SOL/USDC:USDC")
        return order["amount"], order["filled"]

    age_out(venue, churner, user)
    maker.modify_order(oid, "SOL", True, 7, 148, GTC)
    assert sizes() == (11, 4)
    taker.order("SOL", False, 1, 148, IOC)
    age_out(venue, churner, user)
    assert sizes() == (11, 5)
    assert venue.post("/info", {"type": "openOrders", "user": user}).status_code == 200
    maker.modify_order(oid, "SOL", True, 2, 148, GTC)
    taker.order("SOL", False, 2, 148, IOC)
    assert sizes() == (7, 7)


def test_an_old_native_orders_size_is_whole_or_says_that_it_is_not(venue: Venue) -> None:
    taker, churner, user = venue.exchange(4), venue.exchange(2), venue.wallets[5]["address"]

    def native(*words: str) -> None:
        venue.command(*words, "--key", venue.key(5))

    def size(oid: int) -> tuple[int, str]:
        answer = venue.post("/info", {"type": "orderStatus", "user": user, "oid": oid})
        return answer.status_code, answer.json()["order"]["order"]["origSz"]

    like_the_venues = 2**52 + 1_024 * 10**6
    native("order", "buy", "10", "SOL", "149.05", "--id", str(like_the_venues))
    taker.order("SOL", False, 4, 149.05, IOC)
    rest(venue.exchange(5), "ETH", True, 0.01, [2490.0] * 150)
    taker.order("ETH", False, 1.5, 2490, IOC)
    # The first order with the id 3 is filled, so the second cannot be that one.
    for oid, price, sold in [(3, 149.1, 10), (3, 149.2, 4), (2, 149.3, 4), (1, 149.4, 4)]:
        native("order", "buy", "10", "SOL", str(price), "--id", str(oid))
        taker.order("SOL", False, sold, price, IOC)
    age_out(venue, churner, user)
    assert [size(it) for it in (1, 2, 3, like_the_venues)] == [(200, "10.0")] * 4
    assert venue.post("/info", {"type": "openOrders", "user": user}).status_code == 200
    native("replace", "1", "6", "148")
    for _ in range(2):
        assert venue.post("/info", {"type": "openOrders", "user": user}).status_code == 200
        assert [size(it) for it in (1, 2, 3)] == [(200, "10.0")] * 3
        age_out(venue, churner, user)
    # This leaves the same fills as a replace does.
    native("cancel", "2")
    native("order", "buy", "6", "SOL", "148", "--id", "2")
    age_out(venue, churner, user)
    assert size(2) == (200, "6.0")
    native("cancel-all")


def test_an_old_order_that_has_ended_has_its_whole_size_and_its_true_end(venue: Venue) -> None:
    maker, taker, churner = (venue.exchange(it) for it in (6, 7, 2))
    user = maker.wallet.address

    def native(*words: str) -> None:
        venue.command(*words, "--key", venue.key(6))

    def told(oid: int) -> tuple[str, str]:
        answer = venue.post("/info", {"type": "orderStatus", "user": user, "oid": oid}).json()
        return answer["order"]["status"], answer["order"]["order"]["origSz"]

    for oid in ("1", "2", "3"):
        native("order", "buy", "10", "SOL", f"149.{int(oid) + 4}", "--id", oid)
        taker.order("SOL", False, 4, 149.5, IOC)
    # An exit of 12 trades 2, and goes when the rest of the position is closed.
    native("order", "sell", "12", "SOL", "149.9", "--id", "4", "--reduce-only")
    taker.order("SOL", True, 2, 149.9, IOC)
    taker.order("SOL", True, 10, 149.8, GTC)
    native("order", "sell", "10", "SOL", "149.8", "--id", "5")
    assert told(4)[0] == "reduceOnlyCanceled"
    age_out(venue, churner, user)

    assert told(4)[0] == "reduceOnlyCanceled"
    native("replace", "1", "6", "148")
    native("cancel", "1")
    native("replace", "2", "5", "149.6")
    native("cancel", "3")
    taker.order("SOL", False, 5, 149.6, IOC)
    assert [told(it) for it in (1, 2)] == [("canceled", "10.0"), ("filled", "9.0")]


def test_a_bot_hears_of_its_fills_while_the_records_are_away(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    address = use_s3(monkeypatch)
    with running(tmp_path, "--archive-mib", "1", "--records", "s3://venue/kept") as venue:
        maker, taker, churner = (venue.exchange(it) for it in range(3))
        user = maker.wallet.address
        (oid,) = rest(maker, "SOL", True, 2, [149])

        def has_aged() -> bool:
            cancel(churner, "BTC", rest(churner, "BTC", True, 0.001, [60_000.0] * 9_990))
            return (
                venue.post("/info", {"type": "historicalOrders", "user": user}).status_code == 206
            )

        with s3_server(tmp_path, address) as bucket:
            bucket.make_bucket("venue")
            taker.order("SOL", False, 1, 149, IOC)
            eventually(has_aged, AGEING_S)
        with closing(
            websocket.create_connection(venue.url.replace("http", "ws") + "/ws", 30)
        ) as ws:
            for kind in ("userNonFundingLedgerUpdates", "userFills"):
                subscription = {"type": kind, "user": user}
                ws.send(json.dumps({"method": "subscribe", "subscription": subscription}))
                assert json.loads(ws.recv())["channel"] == "subscriptionResponse"
                assert "kestrelSince" in json.loads(ws.recv())["data"]
            taker.order("SOL", False, 0.5, 149, IOC)
            assert [it["oid"] for it in json.loads(ws.recv())["data"]["fills"]] == [oid]
        polled = venue.post("/info", {"type": "userFills", "user": user})
        assert (polled.status_code, [it["sz"] for it in polled.json()]) == (206, ["0.5"])
        assert [it["oid"] for it in maker.info.open_orders(user)] == [oid]
        unsure = venue.post("/info", {"type": "openOrders", "user": user})
        assert unsure.status_code == 206 or unsure.json()[0]["origSz"] == "2.0"


def test_a_restore_copies_the_records_that_only_the_cheaper_bucket_has(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with (
        s3_server(tmp_path, use_s3(monkeypatch)) as bucket,
        running(tmp_path, "--archive-mib", "1") as venue,
        ExitStack() as held,
    ):
        bucket.make_bucket("venue")
        churner, data = venue.exchange(0), venue.dir / "replica-1"
        store, file = data.with_suffix(".records"), venue.dir / "cluster.toml"

        def has_aged() -> bool:
            cancel(churner, "BTC", rest(churner, "BTC", True, 0.001, [60_000.0] * 9_990))
            return min(int(it.stem) // 2 for it in data.glob("archive/*.pages")) > 100

        def is_in_bucket() -> bool:
            objects = bucket.list_objects("venue", recursive=True)
            return has_block([str(it.object_name) for it in objects], 100)

        eventually(has_aged, AGEING_S)
        eventually(lambda: len(files(store)) > 1, 120)
        hold_ports(file, held)
        os.kill(venue.up, signal.SIGINT)
        os.waitid(os.P_PID, venue.up, os.WEXITED | os.WNOWAIT)
        with restarted(venue.dir, "--cold-records", "s3://venue/cold"):
            eventually(is_in_bucket, 120)
        # As it would be a week later.
        oldest = files(store)[0]
        recorded = oldest.read_bytes()
        oldest.unlink()

        backup, restored = tmp_path / "backup", tmp_path / "restored"
        # Any replica can fill the bucket, so this one may not have caught up again.
        subprocess.check_call([BINARY, "backup", "--accept-stale", "--data", data, "--to", backup])
        line: list[str | Path] = ["--cluster", file, "--from", backup, "--data", restored]
        subprocess.check_call([BINARY, "restore", "--id", "1", *line])
        assert files(restored.with_suffix(".records"))[0].read_bytes() == recorded


def test_a_restore_fails_if_the_replicas_own_bucket_lacks_the_backups_records(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    place = ["--records", "s3://venue/kept"]
    with s3_server(tmp_path, use_s3(monkeypatch)) as bucket, ExitStack() as held:
        bucket.make_bucket("venue")
        with running(tmp_path, "--archive-mib", "1", *place) as venue:
            hold_ports(venue.dir / "cluster.toml", held)
            churner, data, backup = venue.exchange(0), venue.dir / "replica-1", tmp_path / "backup"

            def has_aged() -> bool:
                cancel(churner, "BTC", rest(churner, "BTC", True, 0.001, [60_000.0] * 9_990))
                return min(int(it.stem) // 2 for it in data.glob("archive/*.pages")) > 100

            eventually(has_aged, AGEING_S)
            subprocess.check_call([BINARY, "backup", "--data", data, "--to", backup])
            file = shutil.copy(venue.dir / "cluster.toml", tmp_path)

        def restore(name: str) -> subprocess.CompletedProcess[str]:
            to = tmp_path / name
            line: list[str | Path] = ["--cluster", file, "--from", backup, "--data", to, *place]
            command = [BINARY, "restore", "--id", "1", *line]
            return subprocess.run(command, capture_output=True, text=True)

        assert restore("whole").returncode == 0
        for it in bucket.list_objects("venue", recursive=True):
            if "/000000000001-" in str(it.object_name):
                bucket.remove_object("venue", str(it.object_name))
        short = restore("short")
        assert short.returncode != 0 and "records between blocks 1 and " in short.stderr


class TermsAreLost(Exception):
    """The one wrong result that counts."""


@pytest.mark.xfail(raises=TermsAreLost, strict=True, reason="only its placing tells its terms")
def test_known_an_old_order_that_ends_loses_its_terms(venue: Venue) -> None:
    maker, taker, churner = (venue.exchange(it) for it in (6, 7, 2))
    user = maker.wallet.address
    (oid,) = rest(maker, "SOL", True, 4, [149.5])
    age_out(venue, churner, user)
    taker.order("SOL", False, 4, 149.5, IOC)
    told = venue.post("/info", {"type": "orderStatus", "user": user, "oid": oid}).json()["order"]
    assert told["status"] == "filled"
    listed = venue.post("/info", {"type": "historicalOrders", "user": user}).json()
    terms = [told["order"][it] for it in ("side", "limitPx", "origSz")]
    if terms != ["B", "149.5", "4.0"] or told not in listed:
        raise TermsAreLost(told, listed)
