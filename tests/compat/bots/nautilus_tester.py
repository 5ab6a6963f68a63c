"""Runs NautilusTrader's own testers until it is interrupted: they follow bars, buy and quote."""

from nautilus_node import client, market, node
from nautilus_trader.core import nautilus_pyo3 as nt

size = nt.Quantity.from_str("0.1")
history = nt.DataTesterConfig(
    client_id=client,
    instrument_ids=[market],
    bar_types=[nt.BarType.from_str(f"{market}-1-MINUTE-LAST-EXTERNAL")],
    subscribe_bars=True,
    request_bars=True,
    request_funding_rates=True,
)
node.add_builtin_actor("DataTester", history)
trading = nt.ExecTesterConfig(
    instrument_id=market,
    client_id=client,
    order_qty=size,
    open_position_on_start_qty=size.as_decimal(),
    open_position_on_first_quote=True,
)
node.add_builtin_strategy("ExecTester", trading)
node.run()
