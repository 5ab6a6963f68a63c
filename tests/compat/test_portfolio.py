"""An account's value over time, and its rate limit."""

from decimal import Decimal

from conftest import Venue
from trading import IOC, rest


def ends(history: list[tuple[int, str]]) -> list[Decimal]:
    """A midnight may put a point between them."""
    return [Decimal(history[at][1]) for at in (0, -1)]


def test_profit_counts_fees_and_marks_but_no_deposit_or_withdrawal(venue: Venue) -> None:
    trader, user = venue.exchange(1), venue.wallets[1]["address"]
    rest(venue.exchange(0), "ETH", False, 2, [2510])
    trader.update_leverage(5, "ETH", is_cross=False)
    trader.order("ETH", True, 2, 2510, IOC)
    venue.command("withdraw", "1000", "--key", venue.key(1))
    periods = dict(trader.info.portfolio(user))
    loss = 20 + Decimal(trader.info.user_fills(user)[0]["fee"])
    assert len(periods) == 8
    for period in periods.values():
        assert ends(period["accountValueHistory"]) == [0, 999_000 - loss]
        assert ends(period["pnlHistory"]) == [0, -loss]
        assert Decimal(period["vlm"]) == 5020


def test_the_rate_limit_is_the_accounts_for_one_block(venue: Venue) -> None:
    limit = venue.info(type="userRateLimit", user=venue.wallets[1]["address"])
    assert (limit["nRequestsUsed"], limit["nRequestsCap"]) == (0, 20_000)
