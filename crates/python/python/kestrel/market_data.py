"""Books and trades."""

from dataclasses import dataclass
from decimal import Decimal
from typing import Any

from .events import Block
from .markets import Listing, Side


@dataclass(slots=True)
class Trade:
    """A trade, as everyone sees it. `side` is the taker's."""

    block: Block
    market: str
    number: int
    side: Side
    size: Decimal
    price: Decimal


@dataclass(slots=True)
class Book:
    """Sizes by price: a whole book, or the levels that one block changed, where zero removes."""

    block: Block
    market: str
    bids: dict[Decimal, Decimal]
    asks: dict[Decimal, Decimal]

    @property
    def bid(self) -> Decimal | None:
        """The best bid."""
        return max(self.bids, default=None)

    @property
    def ask(self) -> Decimal | None:
        """The best ask."""
        return min(self.asks, default=None)

    def apply(self, changes: "Book") -> None:
        """Brings a whole book up to date with the next item of its stream."""
        if changes.market != self.market:
            raise ValueError(f"these changes are of {changes.market}, not {self.market}")
        for side, changed in ((self.bids, changes.bids), (self.asks, changes.asks)):
            for price, size in changed.items():
                if size:
                    side[price] = size
                else:
                    side.pop(price, None)
        self.block = changes.block


def trade_of(block: Block, item: Any, listing: Listing) -> Trade:
    it = item["trade"]
    market = listing.numbered(it["market"])
    size, price = market.size(it["lots"]), market.price(it["price"])
    return Trade(block, market.name, it["seq"], it["taker_side"], size, price)


def book_of(block: Block, item: Any, listing: Listing) -> Book:
    market = listing.numbered(item["book"]["market"])
    bids, asks = (
        {market.price(it["price"]): market.size(it["lots"]) for it in item["book"][side]}
        for side in ("bids", "asks")
    )
    return Book(block, market.name, bids, asks)
