"""The streams of marks, and of every order."""

from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any

from .events import Block
from .markets import Listing, Number, Side


@dataclass(slots=True)
class Marks:
    """Marks by market: all of them in a snapshot, or else those that one block changed.

    `funding_rates` has the markets whose funding fell due in that block.
    """

    block: Block
    is_snapshot: bool
    marks: dict[str, Decimal]
    funding_rates: dict[str, Decimal]


@dataclass(slots=True)
class BookOrder:
    """A resting order, as everyone sees it. At one price, the lowest `order_id` trades first."""

    order_id: int
    side: Side
    price: Decimal
    size: Decimal


@dataclass(slots=True)
class OrderChanges:
    """A whole book, or the orders that one block changed, where a size of zero removes."""

    block: Block
    market: str
    is_snapshot: bool
    orders: list[BookOrder]


@dataclass(slots=True)
class OrderBook:
    """One market's queues by price. Each has its orders by id, in the order in which they trade."""

    bids: dict[Decimal, dict[int, BookOrder]] = field(default_factory=dict)
    asks: dict[Decimal, dict[int, BookOrder]] = field(default_factory=dict)

    def apply(self, changes: OrderChanges) -> None:
        """Takes its stream's next item."""
        if changes.is_snapshot:
            self.bids.clear()
            self.asks.clear()
        # Items list their orders by id, and a new id is above all earlier ones.
        for order in changes.orders:
            levels = self._levels(order.side)
            queue = levels.setdefault(order.price, {})
            if order.size:
                queue[order.order_id] = order
            else:
                queue.pop(order.order_id, None)
            if not queue:
                del levels[order.price]

    def queue(self, side: Side, price: Number) -> list[BookOrder]:
        """The orders at a price, beginning with the one that trades first."""
        return list(self._levels(side).get(Decimal(str(price)), {}).values())

    def _levels(self, side: Side) -> dict[Decimal, dict[int, BookOrder]]:
        return {"buy": self.bids, "sell": self.asks}[side]


def marks_of(block: Block, item: Any, listing: Listing) -> Marks:
    changes = Marks(block, item["is_snapshot"], {}, {})
    for it in item["marks"]:
        market = listing.numbered(it["market"])
        changes.marks[market.name] = market.price(it["mark"])
        if it["funding_rate"] is not None:
            changes.funding_rates[market.name] = Decimal(f"{it['funding_rate']}e-6")
    return changes


def order_changes_of(block: Block, item: Any, listing: Listing) -> OrderChanges:
    market = listing.numbered(item["market"])
    orders = [
        BookOrder(it["id"], it["side"], market.price(it["price"]), market.size(it["lots"]))
        for it in item["orders"]
    ]
    return OrderChanges(block, market.name, item["is_snapshot"], orders)
