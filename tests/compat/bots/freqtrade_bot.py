"""A strategy for freqtrade. Its books are its database.

freqtrade quotes no ladder. It opens a position by itself, keeps a stop for it at the venue, and
adds to it at each command.
"""

from typing import Any

from commands import commands, tell_books
from freqtrade.persistence import Trade
from in_and_out import InAndOut


class Commanded(InAndOut):
    position_adjustment_enable = True
    order_types = dict.fromkeys(["entry", "exit", "stoploss"], "limit") | {
        "stoploss_on_exchange": True
    }

    def custom_exit(self, **facts: Any) -> str:
        return ""

    def adjust_trade_position(self, **facts: Any) -> float | None:
        return next((float(size) * float(price) for _, size, price in commands()), None)

    def bot_loop_start(self, **facts: Any) -> None:
        trades = Trade.get_open_trades()
        orders = [order for trade in trades for order in trade.orders]
        tell_books(
            [(it.order_id, it.safe_remaining, it.price or 0) for it in orders if it.ft_is_open],
            [(it.order_id, it.safe_filled, it.safe_price) for it in orders if it.safe_filled],
            sum(it.amount for it in trades),
        )
