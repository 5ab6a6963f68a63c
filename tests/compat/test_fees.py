"""Fee tiers, as unmodified clients read them."""

from typing import Any

from conftest import Venue, eventually
from trading import connect

ETH = "ETH/USDC:USDC"


def test_a_maker_reads_the_rebate_that_it_is_paid(venue: Venue) -> None:
    maker, taker = connect(venue, 0), connect(venue, 1)
    account = venue.info(type="kestrelAccount", user=maker.walletAddress)["account"]
    venue.command("admin", "fee-tiers", "--tier", "-0.01%/0.03%")
    venue.command("admin", "fee-tier", str(account), "1")
    rates = [client.fetch_trading_fee(ETH) for client in (maker, taker)]
    assert [(it["maker"], it["taker"]) for it in rates] == [(-0.0001, 0.0003), (0.0001, 0.0004)]

    maker.create_order(ETH, "limit", "buy", 4, 2500)
    taker.create_order(ETH, "limit", "sell", 4, 2500)
    assert [trade["fee"]["cost"] for trade in maker.fetch_my_trades(ETH)] == [-1]

    venue.command("admin", "terms", "SOL", "--taker-fee", "0.00005")

    def once_sol_is_cheaper() -> Any:
        fees = venue.exchange(0).info.user_fees(maker.walletAddress)
        sol = {"coin": "SOL", "add": "-0.00005", "cross": "0.00005"}
        return fees if sol in fees["kestrelRates"] else None

    fees = eventually(once_sol_is_cheaper)
    assert (fees["userAddRate"], fees["userCrossRate"]) == ("-0.00005", "0.0003")
    assert (fees["kestrelTier"], fees["feeSchedule"]["cross"]) == (1, "0.0004")
