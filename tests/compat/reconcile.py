"""An account's equity, added up from its history as each client gives it."""

from decimal import Decimal
from typing import Any

from conftest import eventually
from trading import paged


def total(rows: list[Any], field: str) -> Decimal:
    return sum((Decimal(str(it[field])) for it in rows), Decimal(0))


def by_the_sdk(info: Any, user: str) -> Decimal:
    fills = paged(lambda start: info.user_fills_by_time(user, start))
    funding = [it["delta"] for it in paged(lambda start: info.user_funding_history(user, start))]
    moves = [it["delta"] for it in paged(lambda at: info.user_non_funding_ledger_updates(user, at))]
    out = [it for it in moves if it["type"] in ("withdraw", "vaultDeposit")]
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
