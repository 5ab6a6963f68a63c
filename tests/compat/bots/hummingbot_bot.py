"""Hummingbot's connector on its own clock. Its books are its order tracker's and its fill events.

Without the application around it, nothing starts the rate oracle or the reports of volume.
"""

import asyncio
import logging
import os
import sys
from decimal import Decimal

import hummingbot
from commands import commands, tell_books
from hummingbot.connector.connector_metrics_collector import MetricsCollector
from hummingbot.connector.derivative.hyperliquid_perpetual import (
    hyperliquid_perpetual_constants as addresses,
)
from hummingbot.connector.derivative.hyperliquid_perpetual.hyperliquid_perpetual_derivative import (
    HyperliquidPerpetualDerivative,
)
from hummingbot.core.clock import Clock, ClockMode
from hummingbot.core.data_type.common import OrderType, PositionAction
from hummingbot.core.event.event_logger import EventLogger
from hummingbot.core.event.events import MarketEvent

ETH = "ETH-USD"
url, user, private_key = sys.argv[1:]
addresses.PERPETUAL_BASE_URL = addresses.TESTNET_BASE_URL = url
addresses.PERPETUAL_WS_URL = addresses.TESTNET_WS_URL = f"ws{url[4:]}/ws"
MetricsCollector.DEFAULT_METRICS_SERVER_URL = url
# Outside a test, its first network warning starts that application, which calls other exchanges.
sys.argv.append("pytest")
hummingbot.set_prefix_path(os.getcwd())
logging.basicConfig(level=logging.INFO)


async def main() -> None:
    connector = HyperliquidPerpetualDerivative(
        hyperliquid_perpetual_secret_key=private_key,
        hyperliquid_perpetual_address=user,
        trading_pairs=[ETH],
    )
    fills, clock = EventLogger(), Clock(ClockMode.REALTIME)
    connector.add_listener(MarketEvent.OrderFilled, fills)
    clock.add_iterator(connector)
    with clock:
        ticking = asyncio.create_task(clock.run())
        while not ticking.done():
            await asyncio.sleep(0.2)
            if not connector.ready:
                continue
            for verb, *words in commands():
                if verb == "buy":
                    size, price = map(Decimal, words)
                    opens = PositionAction.OPEN
                    connector.buy(ETH, size, OrderType.LIMIT, price, position_action=opens)
                else:
                    orders = connector.in_flight_orders.values()
                    (order,) = (it for it in orders if it.exchange_order_id == words[0])
                    connector.cancel(ETH, order.client_order_id)
            tell_books(
                [
                    (it.exchange_order_id or 0, it.amount - it.executed_amount_base, it.price)
                    for it in connector.in_flight_orders.values()
                ],
                [(it.exchange_order_id, it.amount, it.price) for it in fills.event_log],
                sum(it.amount for it in connector.account_positions.values()),
            )


asyncio.run(main())
