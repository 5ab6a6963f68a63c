"""Both clients account for every atom of an account's equity, funding included."""

from decimal import Decimal
from typing import Any

from conftest import Venue, eventually
from hyperliquid.info import Info
from trading import IOC, cancel, connect, paged, rest


def total(rows: list[Any], field: str) -> Decimal:
    return sum((Decimal(str(it[field])) for it in rows), Decimal(0))


def by_the_sdk(info: Any, user: str) -> Decimal:
    fills = paged(lambda start: info.user_fills_by_time(user, start))
    funding = [it["delta"] for it in paged(lambda start: info.user_funding_history(user, start))]
    moves = [it["delta"] for it in paged(lambda at: info.user_non_funding_ledger_updates(user, at))]
    out = [it for it in moves if it["type"] == "withdraw"]
    held = [it["position"] for it in info.user_state(user)["assetPositions"]]
    trading = total(fills, "closedPnl") - total(fills, "fee") + total(held, "unrealizedPnl")
    return total(moves, "usdc") - 2 * total(out, "usdc") + total(funding, "usdc") + trading


def by_ccxt(client: Any) -> Decimal:
    trades = paged(lambda since: client.fetch_my_trades(since=since), "timestamp")
    funding = paged(lambda since: client.fetch_funding_history(since=since), "timestamp")
    moves = paged(lambda since: client.fetch_ledger(since=since), "timestamp")
    realised = total([it["info"] for it in trades], "closedPnl")
    trading = realised - total([it["fee"] for it in trades], "cost")
    trading += total(client.fetch_positions(), "unrealizedPnl")
    money = total(moves, "amount") - 2 * total(client.fetch_withdrawals(), "amount")
    return money + total(funding, "amount") + trading


def await_funding(info: Any, user: str) -> None:
    paid = info.user_funding_history(user, 0)
    eventually(lambda: info.user_funding_history(user, 0) != paid)


def test_a_run_with_funding_adds_up_exactly(venue: Venue) -> None:
    maker, long, short = (venue.exchange(it) for it in range(3))
    user, info = long.wallet.address, Info(venue.url)
    heard: list[Any] = []
    try:
        info.subscribe({"type": "userFundings", "user": user}, heard.append)
        venue.command("admin", "limits", "--funding-interval-ms", "1000")
        short.update_leverage(7, "ETH", is_cross=False)
        # Deep bids above the mark make longs pay.
        bids = rest(maker, "ETH", True, 50, [2513.3])
        for step in range(3):
            rest(maker, "ETH", False, 1.3337, [2520.1 + step])
            long.order("ETH", True, 1.3337, 2530, IOC)
            short.order("ETH", False, 0.7771, 2500, IOC)
            await_funding(info, user)
        long.order("ETH", False, 2.0001, 2500, IOC)
        await_funding(info, user)
        venue.command("withdraw", "1234.567891", "--key", venue.key(1))
        venue.command("admin", "deposit", str(venue.wallets[2]["account"]), "0.000007")
        venue.command("admin", "price", "ETH", "2491.17")
        cancel(maker, "ETH", bids)
        eventually(lambda: venue.info(type="metaAndAssetCtxs")[1][1]["funding"] == "0.0")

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
        streamed = [it["usdc"] for message in heard for it in message["data"]["fundings"]]
        assert streamed == [it["usdc"] for it in payments]
    finally:
        info.disconnect_websocket()
