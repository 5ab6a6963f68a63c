"""What the venue tells of an account: the results of operations, and its stream's updates."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, TypeAlias

from ._native import rejection_text
from ._wire import encode, variant
from .errors import Rejected, _proposed
from .markets import Listing, Side, money
from .operations import TIFS, TimeInForce

_TIF_NAMES = {raw: name for name, raw in TIFS.items()}


@dataclass(slots=True)
class Block:
    """A closed block. Its time is in milliseconds since 1970, and its lane is fast or slow."""

    number: int
    lane: str
    time: int


@dataclass(slots=True)
class Order:
    """As an event, an order that was accepted. From `orders()`, a live one with its open size.

    `order_id` is the venue's number for its place in the queue, as `watch_orders` shows it.
    """

    client_id: int
    market: str
    side: Side
    size: Decimal
    price: Decimal
    tif: TimeInForce
    reduce_only: bool
    stop: Decimal | None
    take_profit: Decimal | None
    order_id: int = field(default=0, compare=False)


@dataclass(slots=True)
class Modified:
    """An order has this price and open size now. A new `order_id` means a new place."""

    client_id: int
    market: str
    size: Decimal
    price: Decimal
    order_id: int = field(default=0, compare=False)


@dataclass(slots=True)
class Removed:
    """An order ended with `size` open, for a reason such as `cancelled` or `unfilled`.

    A held order that was rejected at its turn has the reason of that rejection.
    """

    client_id: int
    market: str
    size: Decimal
    reason: str


@dataclass(slots=True)
class Gone:
    """The order to cancel or modify was not live."""

    client_id: int | None


@dataclass(slots=True)
class Rejection:
    """An operation, or one change of a mass quote, was turned down."""

    client_id: int | None
    reason: str

    @property
    def message(self) -> str:
        """The reason in words."""
        return rejection_text(encode(self.reason))


@dataclass(slots=True)
class Fill:
    """The account's part in a trade. It has no `client_id` if the venue closed the position."""

    client_id: int | None
    market: str
    trade: int
    side: Side
    size: Decimal
    price: Decimal
    size_left: Decimal
    kind: str
    fee: Decimal
    realised: Decimal
    position: Decimal


@dataclass(slots=True)
class Transfer:
    """The collateral changed other than by a fill."""

    amount: Decimal
    reason: str


@dataclass(slots=True)
class OtherEvent:
    """Any other event, as the protocol names it, in ticks, lots and atoms."""

    kind: str
    data: Any


Event: TypeAlias = Order | Modified | Removed | Gone | Rejection | Fill | Transfer | OtherEvent


@dataclass(slots=True)
class Result:
    """What one operation did, in a durable block. Its first event is the result itself."""

    block: Block
    events: list[Event]

    @property
    def order(self) -> Order:
        """The order that it placed. It is an error if there is none."""
        first = self.check().events[0]
        if not isinstance(first, Order):
            raise ValueError(f"it placed no order: {first}")
        return first

    @property
    def fills(self) -> list[Fill]:
        """The trades that it made at once."""
        return [it for it in self.events if isinstance(it, Fill)]

    @property
    def rejections(self) -> list[Rejection]:
        """Its own rejection, or those of a mass quote's changes."""
        return [it for it in self.events if isinstance(it, Rejection)]

    @property
    def gone(self) -> bool:
        """Whether the order to cancel or modify was no longer live."""
        return isinstance(self.events[0], Gone)

    def check(self) -> "Result":
        """Raises `Rejected` or `Proposed` if the operation did not run."""
        match self.events[0]:
            case Rejection() as it:
                raise Rejected(it.message, it.reason)
            case OtherEvent("proposed", proposal):
                raise _proposed(proposal["id"])
        return self


@dataclass(slots=True)
class Update:
    """An item of an account's stream."""

    block: Block
    events: list[Event]

    @property
    def fills(self) -> list[Fill]:
        """Its trades."""
        return [it for it in self.events if isinstance(it, Fill)]


def block_of(head: Any) -> Block:
    return Block(head["id"]["number"], head["id"]["lane"], head["time"])


def order_of(it: Any, listing: Listing) -> Order:
    order, extras = it["order"], it["extras"]
    market, trigger = listing.numbered(order["market"]), extras and extras["trigger"] or {}
    return Order(
        order["client_id"],
        market.name,
        order["side"],
        market.size(order["lots"]),
        market.price(order["price"]),
        _TIF_NAMES[order["tif"]],
        order["reduce_only"],
        market.price(trigger["stop"]) if "stop" in trigger else None,
        market.price(trigger["take_profit"]) if "take_profit" in trigger else None,
        it["order_id"],
    )


def _modified(it: Any, listing: Listing) -> Modified:
    market = listing.numbered(it["market"])
    size, price = market.size(it["lots"]), market.price(it["price"])
    return Modified(it["client_id"], market.name, size, price, it["order_id"])


def _removed(it: Any, listing: Listing) -> Removed:
    market, (reason, cause) = listing.numbered(it["market"]), variant(it.get("reason", "cancelled"))
    return Removed(it["client_id"], market.name, market.size(it["lots"]), cause or reason)


def fill_of(it: Any, listing: Listing) -> Fill:
    market = listing.numbered(it["market"])
    return Fill(
        it["client_id"],
        market.name,
        it["trade"],
        it["side"],
        market.size(it["lots"]),
        market.price(it["price"]),
        market.size(it["lots_left"]),
        it["kind"],
        money(it["fee"]),
        money(it["realised"]),
        market.size(it["position"]),
    )


_READERS: dict[str, Callable[[Any, Listing], Event]] = {
    "placed": order_of,
    "replaced": _modified,
    "cancelled": _removed,
    "removed": _removed,
    "filled": fill_of,
    "gone": lambda it, _: Gone(it.get("id")),
    "rejected": lambda it, _: Rejection(it["client_id"], it["reason"]),
    "transfer": lambda it, _: Transfer(money(it["amount"]), variant(it["reason"])[0]),
}


def events_of(events: Iterable[Any], listing: Listing) -> list[Event]:
    return [
        _READERS[kind](data, listing) if kind in _READERS else OtherEvent(kind, data)
        for kind, data in map(variant, events)
    ]


def results_of(ack: Any, listing: Listing) -> list[Result]:
    head, per_op = ack
    block = block_of(head)
    return [Result(block, events_of(events, listing)) for events in per_op]


def update_of(block: Block, item: Any, listing: Listing) -> Update:
    return Update(block, events_of(item["update"]["events"], listing))
