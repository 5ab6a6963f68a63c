"""An account's money and positions."""

from dataclasses import dataclass
from decimal import Decimal
from typing import Any

from .markets import Listing, Market, money


@dataclass(slots=True)
class Position:
    """Its size and cost are negative when it is short. `isolated` is the collateral set aside."""

    market: str
    size: Decimal
    cost: Decimal
    unrealised: Decimal
    funding: Decimal
    leverage: int
    isolated: Decimal | None


@dataclass(slots=True)
class Account:
    """Its cross pool at the marks, and each market where it has a position, orders or settings."""

    id: int
    collateral: Decimal
    equity: Decimal
    initial_margin: Decimal
    maintenance_margin: Decimal
    withdrawable: Decimal
    open_orders: int
    positions: dict[str, Position]

    def position(self, market: str) -> Decimal:
        """The size of its position, which is zero if it has none."""
        return self.positions[market].size if market in self.positions else Decimal(0)


def _position(it: Any, market: Market) -> Position:
    return Position(
        market=market.name,
        size=market.size(it["lots"]),
        cost=money(it["cost"]),
        unrealised=money(it["unrealised"]),
        funding=money(it["funding"]),
        leverage=it["leverage"],
        isolated=None if it["isolated"] is None else money(it["isolated"]),
    )


def account_of(it: Any, listing: Listing) -> Account:
    positions = [_position(one, listing.numbered(one["market"])) for one in it["positions"]]
    return Account(
        id=it["id"],
        collateral=money(it["collateral"]),
        equity=money(it["equity"]),
        initial_margin=money(it["initial_margin"]),
        maintenance_margin=money(it["maintenance_margin"]),
        withdrawable=money(it["withdrawable"]),
        open_orders=it["open_orders"],
        positions={one.market: one for one in positions},
    )
