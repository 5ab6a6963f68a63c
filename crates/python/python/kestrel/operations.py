"""The operations of a batch. Any other is written as the protocol names it."""

import itertools
import os
import secrets
from collections.abc import Iterable, Sequence
from dataclasses import KW_ONLY, dataclass, field
from typing import Any, Literal, TypeAlias

from ._wire import Raw, milliseconds, not_text
from .firm_limits import KillSwitch, SetFirmLimits
from .markets import Listing, Market, Number, Side, atoms

TimeInForce: TypeAlias = Literal["gtc", "ioc", "fok", "post_only"]
#: Prices with their sizes, best first.
Levels: TypeAlias = Sequence[tuple[Number, Number]]

TIFS: dict[TimeInForce, str] = {
    "gtc": "good_till_cancel",
    "ioc": "immediate_or_cancel",
    "fok": "fill_or_kill",
    "post_only": "post_only",
}


def _random_id() -> int:
    """The start of a run of ids that no other process uses, below the ids of wallets."""
    return 2**51 + secrets.randbits(50)


def _start_ids() -> None:
    global _ids
    _ids = itertools.count(_random_id())


def new_client_id() -> int:
    return next(_ids)


_ids = itertools.count(_random_id())
os.register_at_fork(after_in_child=_start_ids)


@dataclass(slots=True)
class Place:
    """A limit order. For a market order, use `tif="ioc"` and the worst price that you accept.

    With a `stop` or a `take_profit`, it waits until the mark reaches that price.
    """

    market: str
    side: Side
    size: Number
    price: Number
    _: KW_ONLY
    tif: TimeInForce = "gtc"
    reduce_only: bool = False
    client_id: int = field(default_factory=new_client_id)
    stop: Number | None = None
    take_profit: Number | None = None

    def _raw(self, listing: Listing) -> Raw:
        market = listing.named(self.market)
        return {"place": {"order": self._order(market), "extras": self._extras(market)}}

    def _order(self, market: Market) -> dict[str, Any]:
        if self.tif not in TIFS:
            raise ValueError(f"tif is one of {', '.join(TIFS)}, not {self.tif!r}")
        return {
            "client_id": self.client_id,
            "market": market.id,
            "side": self.side,
            "price": market.ticks(self.price),
            "lots": market.lots(self.size),
            "tif": TIFS[self.tif],
            "reduce_only": self.reduce_only,
        }

    def _extras(self, market: Market) -> dict[str, Any] | None:
        if self.stop is not None and self.take_profit is not None:
            raise ValueError("an order has a stop or a take_profit, not both")
        if self.stop is not None:
            return {"trigger": {"stop": market.ticks(self.stop)}}
        if self.take_profit is not None:
            return {"trigger": {"take_profit": market.ticks(self.take_profit)}}
        return None


@dataclass(slots=True)
class Modify(Place):
    """Gives the order with this `client_id` a new price and open size, and never takes liquidity.

    All else must be as the order now has it, and one that has fired has no trigger. Only a
    reduction keeps its place in the queue.
    """

    client_id: int = field(kw_only=True)

    def _raw(self, listing: Listing) -> Raw:
        market = listing.named(self.market)
        order, extras = self._order(market), self._extras(market) or {}
        return {"modify": {"name": {"id": self.client_id}, "order": order, "extras": extras}}


@dataclass(slots=True)
class Cancel:
    """Removes an order."""

    client_id: int

    def _raw(self, listing: Listing) -> Raw:
        return {"cancel": {"id": self.client_id}}


@dataclass(slots=True)
class CancelAll:
    """Removes the account's orders in a market, or in all."""

    market: str | None = None

    def _raw(self, listing: Listing) -> Raw:
        return {"cancel_all": {"market": listing.id_or_all(self.market)}}


def _level(market: Market, level: tuple[Number, Number]) -> Raw:
    price, size = not_text(level, "a pair of price and size")
    return {"price": market.ticks(price), "lots": market.lots(size)}


@dataclass(slots=True)
class Quote:
    """All the post-only quotes that you want in a market. Unchanged ones keep their places.

    Each side is a list of pairs of price and size, best first.
    """

    market: str
    bids: Levels = ()
    asks: Levels = ()
    first_id: int = field(default_factory=_random_id, kw_only=True)

    def _raw(self, listing: Listing) -> Raw:
        market = listing.named(self.market)
        bids, asks = ([_level(market, it) for it in side] for side in (self.bids, self.asks))
        ladder = {"market": market.id, "first_id": self.first_id, "bids": bids, "asks": asks}
        return {"quote": ladder}


@dataclass(slots=True)
class Protect:
    """Pulls your quotes once fills within `window` seconds are worth `size`, or `net` either way.

    New quotes are then rejected for `freeze` seconds, or else until it is set again. With neither
    limit, it ends the protection.
    """

    market: str | None = None
    _: KW_ONLY
    size: Number | None = None
    net: Number | None = None
    window: float = 1.0
    freeze: float | None = None

    def _raw(self, listing: Listing) -> Raw:
        protection = {
            "window": milliseconds(self.window),
            "size": None if self.size is None else atoms(self.size),
            "net": None if self.net is None else atoms(self.net),
            "freeze": None if self.freeze is None else milliseconds(self.freeze),
        }
        has_limit = self.size is not None or self.net is not None
        market = listing.id_or_all(self.market)
        return {"protect": {"market": market, "protection": protection if has_limit else None}}


@dataclass(slots=True)
class SetLeverage:
    """Chooses a market's leverage and margin mode."""

    market: str
    leverage: int
    mode: Literal["cross", "isolated"] = "cross"

    def _raw(self, listing: Listing) -> Raw:
        market = listing.named(self.market).id
        return {"set_leverage": {"market": market, "leverage": self.leverage, "mode": self.mode}}


_Typed: TypeAlias = (
    Place | Cancel | CancelAll | Quote | Protect | SetLeverage | KillSwitch | SetFirmLimits
)
Operation: TypeAlias = _Typed | Raw


def raw_forms(operations: Iterable[Operation], listing: Listing) -> list[Raw]:
    return [it._raw(listing) if isinstance(it, _Typed) else it for it in operations]
