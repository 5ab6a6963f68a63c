"""A firm's kill switch and limits, set by a wallet with the risk role."""

import re
from typing import Any

from conftest import Venue
from eth_account import Account
from test_rights import bound, command, send
from trading import GTC, rest, status

OK = {"status": "ok", "response": {"type": "default"}}


def test_a_risk_wallet_without_a_token_limits_and_stops_a_bot(venue: Venue) -> None:
    venue.let_marks_last()
    risk, trader, bot = Account.create(), Account.create(), venue.exchange(0)
    for wallet, role in (risk, "risk"), (trader, "trader"):
        command(venue, "key", "add", wallet.address, "--role", role, "--key", venue.key(0))

    def limits() -> Any:
        return venue.info(type="kestrelFirmLimits", user=bot.wallet.address)

    master, bare = limits()["accounts"][0]["user"], re.sub("/t/.*", "", venue.url)

    def act(wallet: Any, kind: str, **fields: Any) -> Any:
        return send(bare, bound(wallet.key.hex(), {"type": kind, **fields}, master)).json()

    assert act(risk, "kestrelSetFirmLimits", user=master, largestOrder="5000", assets=[1]) == OK
    assert act(risk, "kestrelSetFirmLimits", user=master, assets=None) == OK
    assert "larger than the firm allows" in status(bot.order("ETH", True, 3, 2000, GTC))["error"]
    rest(bot, "ETH", True, 1, [2000])

    assert act(risk, "kestrelKillSwitch", on=True) == OK
    assert bot.info.open_orders(bot.wallet.address) == []
    assert "may not do that" in act(trader, "kestrelKillSwitch", on=False)["response"]
    assert "own address" in act(risk, "kestrelKillSwitch", on=False, user=risk.address)["response"]
    assert "kill switch" in status(bot.order("ETH", True, 1, 2000, GTC))["error"]
    none = {"isBlocked": False, "largestOrder": None, "largestPosition": None, "assets": None}
    assert limits() == {
        "family": none | {"isBlocked": True},
        "accounts": [none | {"user": master, "largestOrder": "5000.0"}],
    }

    assert act(risk, "kestrelKillSwitch", on=False) == OK
    rest(bot, "ETH", True, 1, [2000])
