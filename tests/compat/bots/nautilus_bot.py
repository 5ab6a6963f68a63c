"""A strategy for NautilusTrader. Its books are its node's cache."""

from datetime import timedelta
from typing import Any

from commands import commands, tell_books
from nautilus_node import market, node
from nautilus_trader.core import nautilus_pyo3 as nt


class Commanded(nt.Strategy):  # type: ignore[misc]
    def on_start(self) -> None:
        self.clock.set_timer("commands", timedelta(milliseconds=200))

    def on_time_event(self, event: Any) -> None:
        instrument = self.cache.instrument(market)
        for verb, *words in commands():
            if verb == "buy":
                size, price = map(float, words)
                terms = instrument.make_qty(size), instrument.make_price(price)
                self.submit_order(self.order_factory.limit(market, nt.OrderSide.BUY, *terms))
            else:
                self.cancel_order(self.cache.client_order_id(nt.VenueOrderId(words[0])))
        traded = [it for it in self.cache.orders() if it.filled_qty.as_double()]
        tell_books(
            [(it.venue_order_id, it.leaves_qty, it.price) for it in self.cache.orders_open()],
            [(it.venue_order_id, it.filled_qty, it.avg_px) for it in traded],
            sum(it.signed_qty for it in self.cache.positions_open()),
        )


node.add_strategy(Commanded())
node.run()
