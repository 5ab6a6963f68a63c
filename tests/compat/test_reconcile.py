"""Both clients account for every atom of an account's equity, funding included."""

from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import pytest
from conftest import Venue, eventually, running
from hyperliquid.info import Info
from reconcile import await_funding, by_ccxt, by_the_sdk, total
from trading import IOC, cancel, connect, rest


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    """An oracle could put an old mark back between two reads."""
    with running(tmp_path_factory.mktemp("venue"), "--no-oracle") as venue:
        yield venue


def test_a_run_with_funding_adds_up_exactly(venue: Venue) -> None:
    maker, long, short = (venue.exchange(it) for it in range(3))
    user, info = long.wallet.address, Info(venue.url)
    heard: list[Any] = []
    try:
        info.subscribe({"type": "userFundings", "user": user}, heard.append)
        venue.command("admin", "limits", "--funding-interval-ms", "1000")
        short.update_leverage(7, "ETH", is_cross=False)
        # Deep bids above the mark make longs pay.
        bids = rest(maker, "ETH", True, 50, [2613.3])
        for step in range(3):
            rest(maker, "ETH", False, 1.3337, [2620.1 + step])
            long.order("ETH", True, 1.3337, 2630, IOC)
            short.order("ETH", False, 0.7771, 2500, IOC)
            await_funding(info, user)
        long.order("ETH", False, 2.0001, 2500, IOC)
        await_funding(info, user)
        venue.command("withdraw", "1234.567891", "--key", venue.key(1))
        venue.command("admin", "deposit", str(venue.wallets[2]["account"]), "0.000007")
        venue.command("admin", "price", "ETH", "2491.17")
        cancel(maker, "ETH", bids)
        eventually(lambda: venue.info(type="metaAndAssetCtxs")[1][1]["premium"] == "0.0")

        for wallet, trader in enumerate((maker, long, short)):
            address, client = trader.wallet.address, connect(venue, wallet)
            state = info.user_state(address)
            equity = Decimal(state["marginSummary"]["accountValue"])
            assert by_the_sdk(info, address) == by_ccxt(client) == equity
            assert Decimal(str(client.fetch_balance()["USDC"]["total"])) == equity
        payments = [it["delta"] for it in info.user_funding_history(user, 0)]
        assert len(payments) >= 3 and payments[0]["szi"] == "1.3337"
        assert all(Decimal(it["usdc"]) < 0 < Decimal(it["fundingRate"]) for it in payments)
        (held,) = info.user_state(user)["assetPositions"]
        totals = {name: -Decimal(it) for name, it in held["position"]["cumFunding"].items()}
        last_fill = info.user_fills(user)[0]["time"]
        later = [it["delta"] for it in info.user_funding_history(user, last_fill)]
        unchanged = [it for it in later if it["szi"] == held["position"]["szi"]]
        assert totals["allTime"] == totals["sinceOpen"] == total(payments, "usdc")
        assert totals["sinceChange"] == total(unchanged, "usdc") < 0

        def streamed() -> list[str]:
            return [it["usdc"] for message in heard for it in message["data"]["fundings"]]

        eventually(lambda: len(streamed()) >= len(payments))
        assert streamed() == [it["usdc"] for it in payments]
    finally:
        info.disconnect_websocket()
