"""What has left a small archive still comes from the records, or is refused."""

from collections.abc import Iterator
from typing import Any

import pytest
from conftest import Venue, eventually, running
from hyperliquid.utils.types import Cloid
from test_guards import signed
from trading import GTC, IOC, cancel, now, paged, rest, status


@pytest.fixture(scope="module")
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


def test_answers_outlive_the_archive(venue: Venue) -> None:
    maker, taker, churner = (venue.exchange(it) for it in range(3))
    user, info, cloid = maker.wallet.address, maker.info, Cloid.from_int(1)
    settled = [settle_a_call(venue) for _ in range(4)]
    oids = rest(maker, "ETH", False, 0.01, [2500.0] * 4_000)
    for _ in range(4):
        taker.order("ETH", True, 10, 2500, IOC)
    maker.order("SOL", True, 1, 140, GTC, cloid=cloid)
    maker.cancel_by_cloid("SOL", cloid)
    (lasting,) = rest(maker, "SOL", True, 1, [141])
    last_seen = now()

    def read() -> Any:
        fills = paged(lambda start: info.user_fills_by_time(user, start))
        first_page = info.user_fills_by_time(user, 0)
        return (
            fills,
            first_page,
            info.user_fills(user),
            info.user_non_funding_ledger_updates(user, 0),
        )

    before = read()
    assert [it["oid"] for it in before[0]] == oids
    history = {"type": "historicalOrders", "user": user}

    def has_aged() -> bool:
        cancel(churner, "BTC", rest(churner, "BTC", True, 0.001, [60_000.0] * 9_990))
        return int(venue.post("/info", history).headers.get("kestrel-since", 0)) > last_seen + 1_000

    eventually(has_aged, 120)
    assert read() == before
    for receipt in settled:
        assert venue.info(type="kestrelReceipt", user=user, call=receipt["call"]) == receipt
    assert venue.info(type="kestrelReceipt", user=user, call=10**6)["status"] == "unknown"
    assert info.query_order_by_oid(user, oids[0])["order"]["status"] == "filled"
    lost = venue.post("/info", {"type": "orderStatus", "user": user, "oid": cloid.to_raw()})
    assert (lost.status_code, "only since" in lost.json()["msg"]) == (400, True)
    assert venue.post("/info", history).status_code == 206
    (order,) = info.open_orders(user)
    assert (order["oid"], order["limitPx"], order["timestamp"]) == (lasting, "141.0", None)
    assert status(maker.cancel("SOL", lasting)) == "success"
    assert info.query_order_by_oid(user, lasting)["order"]["status"] == "canceled"
