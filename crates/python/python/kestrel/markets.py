"""Markets by name, and exact conversions of prices, sizes and money."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from decimal import Decimal
from fractions import Fraction
from functools import lru_cache
from typing import Any, Literal, TypeAlias

from ._native import Scale
from ._wire import encode
from .errors import UnknownMarket

#: A float counts as the digits that it prints as. Nothing is ever rounded unasked.
Number: TypeAlias = Decimal | int | float | str
Side: TypeAlias = Literal["buy", "sell"]

_MILLIONTHS = Scale.millionths()


@lru_cache(maxsize=8_192)
def _scales(spec: str) -> tuple[Scale, Scale]:
    """A market's prices and sizes. They are kept here, so that a `Market` is plain data."""
    return Scale.of_market(spec)


@lru_cache(maxsize=8_192)
def _decimal(scale: Scale, steps: int) -> Decimal:
    """Prices and sizes repeat, and making a `Decimal` costs several times more than finding it."""
    return Decimal(scale.text(steps))


def atoms(amount: Number) -> str:
    """Money as a raw operation or a program takes it, in millionths."""
    return str(_MILLIONTHS.steps(amount))


def money(atoms: str | int) -> Decimal:
    """The amount that a raw reply gives in millionths."""
    return Decimal(_MILLIONTHS.text(int(atoms)))


@dataclass(frozen=True, slots=True)
class Market:
    """A market, as of the time when it was read."""

    name: str
    id: int
    tick: Decimal
    lot: Decimal
    status: str
    mark: Decimal
    bid: Decimal | None
    ask: Decimal | None
    funding_rate: Decimal
    open_interest: Decimal
    leverage_max: int
    _spec: str = field(repr=False, compare=False)

    def round_price(self, price: Number, side: Side) -> Decimal:
        """The nearest tick that is no worse for that side: down to buy, and up to sell."""
        if side not in ("buy", "sell"):
            raise ValueError(f"a side is 'buy' or 'sell', not {side!r}")
        ticks = Fraction(str(price)) / Fraction(self.tick)
        return self.price(math.floor(ticks) if side == "buy" else math.ceil(ticks))

    def round_size(self, size: Number) -> Decimal:
        """The whole lots in a size."""
        return self.size(math.trunc(Fraction(str(size)) / Fraction(self.lot)))

    def ticks(self, price: Number) -> int:
        """A price, for a raw operation."""
        return _scales(self._spec)[0].steps(price)

    def lots(self, size: Number) -> int:
        """A size, for a raw operation."""
        return _scales(self._spec)[1].steps(size)

    def price(self, ticks: int) -> Decimal:
        """The price that a raw reply gives in ticks."""
        return _decimal(_scales(self._spec)[0], ticks)

    def size(self, lots: int) -> Decimal:
        """The size that a raw reply gives in lots."""
        return _decimal(_scales(self._spec)[1], lots)


def _market(info: Any) -> Market:
    spec = encode(info["spec"])
    prices, sizes = _scales(spec)
    bid, ask = (
        None if it is None else Decimal(prices.text(it)) for it in (info["bid"], info["ask"])
    )
    return Market(
        name=info["spec"]["name"],
        id=info["id"],
        tick=Decimal(prices.text(1)),
        lot=Decimal(sizes.text(1)),
        status=info["status"],
        mark=Decimal(prices.text(info["mark"])),
        bid=bid,
        ask=ask,
        funding_rate=money(info["funding_rate"]),
        open_interest=Decimal(sizes.text(info["open_interest"])),
        leverage_max=info["spec"]["terms"]["leverage_max"],
        _spec=spec,
    )


class Listing:
    """The markets that a client knows of. Their numbers, names, ticks and lots never change."""

    def __init__(self, infos: Iterable[Any] = ()) -> None:
        self.by_id = {it["id"]: _market(it) for it in infos}
        self.by_name = {it.name: it for it in self.by_id.values()}

    def named(self, name: str) -> Market:
        try:
            return self.by_name[name]
        except KeyError:
            raise UnknownMarket(f"no market is named {name!r}; `markets()` lists them") from None

    def numbered(self, id: int) -> Market:
        try:
            return self.by_id[id]
        except KeyError:
            raise UnknownMarket(f"no market has the number {id}") from None

    def id_or_all(self, name: str | None) -> int | None:
        return None if name is None else self.named(name).id
