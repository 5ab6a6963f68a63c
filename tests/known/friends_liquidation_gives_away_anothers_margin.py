"""A friend's liquidation of one position takes the maintenance margin of another, as an owner's close no longer may.

Trigger: A allows 50 times (maintenance 1.5%, backstop 1%), and B 3 times (20% and 2%). An account with all its initial margin holds 2,000,000 of A
against a friend, and 100,000 of B. A falls 1.2%, which takes it just under maintenance. The friend bids 2.2% under the mark, and its bot liquidates A alone.
Right: B is backed as well as before, so a gap of 15% costs the fund nothing. With CONTROL=1 B's backstop is two thirds of its maintenance, as A's is.
"""

import json
import time

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    venue.market("A", 100, tick=0.01, leverage_max=50, maintenance=0.015, backstop=0.01)
    backstop = 0.1333 if CONTROL else 0.02
    venue.market("B", 100, tick=0.01, leverage_max=3, maintenance=0.2, backstop=backstop)
    giver, friend, house = at_once(venue.trader, [73_400, 10**6, 10**6])
    venue.cli("admin", "insure", 50_000)
    bot = need(friend.program("deploy", "--example", "liquidator").get("program"), "no bot")
    giver.cli("leverage", "A", 50)
    giver.cli("leverage", "B", 3)
    trade("A", giver, friend, 20_000, 100)
    trade("B", giver, house, 1_000, 100)
    need(venue.move("A", 98.8), "A does not fall")
    friend.cli("order", "buy", 20_000, "A", 97.33 if CONTROL else 96.6)
    text = json.dumps({"liquidate": {"holder": giver.id}})
    refused = friend.program("call", bot, "--example", "liquidator", text)["refused"]
    need(not refused, refused)
    account = giver.account()
    left, maintenance = money(account["equity"]), money(account["maintenance_margin"])
    need(venue.move("B", 85), "B does not fall")
    time.sleep(1)
    fund = money(venue.cli("venue")[0]["insurance"]) - 50_000
    line = f"{left:,.0f} is left for a maintenance margin of {maintenance:,.0f}, and after the gap the fund has gained {fund:,.0f}"
    if fund < 0:
        raise Wrong(line)
    return line


run(case)
