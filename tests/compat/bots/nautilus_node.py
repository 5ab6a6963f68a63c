"""A NautilusTrader node for the URL and the private key that are the first and last argument.

Only its `LiveNode` takes an HTTP address. Its `TradingNode` always goes to Hyperliquid.
"""

import sys

from nautilus_trader.core import nautilus_pyo3 as nt

url, *_, private_key = sys.argv[1:]
addresses = {"base_url_ws": f"ws{url[4:]}/ws", "base_url_http": f"{url}/info"}
data = nt.HyperliquidDataClientConfig(**addresses)
orders = nt.HyperliquidExecClientConfig(
    private_key=private_key, base_url_exchange=f"{url}/exchange", **addresses
)
trader, client = nt.TraderId("TESTER-001"), nt.ClientId("HYPERLIQUID")
account = nt.HyperliquidExecFactoryConfig(trader, nt.AccountId("HYPERLIQUID-001"), orders)
# By default it never asks what it has missed, and it follows no feed that repeats fills.
# Its check of orders must find a missed fill first, since that of positions invents one.
checks = nt.LiveExecEngineConfig(
    open_check_interval_secs=1,
    open_check_open_only=False,
    open_check_missing_retries=1,
    position_check_interval_secs=300,
)
node = (
    nt.LiveNode.builder("TESTER", trader, nt.Environment.LIVE)
    .add_data_client(None, nt.HyperliquidDataClientFactory(), data)
    .add_exec_client(None, nt.HyperliquidExecutionClientFactory(), account)
    .with_exec_engine_config(checks)
    .build()
)
market = nt.InstrumentId.from_str("ETH-USD-PERP.HYPERLIQUID")
