"""Brackets, stops for a whole position, and edits of a stop or a cloid, as clients send them."""

from typing import Any

from conftest import Venue, eventually
from hyperliquid.utils.signing import sign_l1_action
from hyperliquid.utils.types import Cloid
from sockets import follow, until
from trading import ALO, GTC, IOC, cancel, connect, now, rest, statuses

ETH, SOL = "ETH/USDC:USDC", "SOL/USDC:USDC"


def held(client: Any) -> float:
    return float(sum(it["contracts"] for it in client.fetch_positions()))


def test_a_bracket_closes_only_what_its_entry_has_opened(venue: Venue) -> None:
    house, client = venue.exchange(0), connect(venue, 1)
    rest(house, "ETH", False, 5, [2501])
    rest(house, "ETH", True, 5, [2480])
    client.create_order(ETH, "market", "buy", 2, 2501)
    # The mark of 2,500 is past the take-profit from the start.
    exits = {
        "takeProfit": {"triggerPrice": 2495, "type": "market"},
        "stopLoss": {"triggerPrice": 2400},
    }
    entry = client.create_order(ETH, "limit", "buy", 1, 2490, exits)
    assert len(client.fetch_open_orders(ETH)) == 3
    client.cancel_order(entry["id"], ETH)
    assert (client.fetch_open_orders(ETH), held(client)) == ([], 2)

    client.create_order(ETH, "limit", "buy", 1, 2490, exits)
    ids = sorted(it["id"] for it in client.fetch_open_orders(ETH))
    venue.kill_leader()
    house.order("ETH", False, 0.4, 2490, IOC)
    eventually(lambda: client.fetch_open_orders(ETH) == [])
    ends = [client.fetch_order(it, ETH) for it in ids]
    assert [(it["status"], it["amount"], it["filled"]) for it in ends] == [
        ("canceled", 1, 0.4),
        ("closed", 0.4, 0.4),
        ("canceled", 1, 0),
    ]
    assert held(client) == 2


def test_no_exit_is_left_without_its_entry_or_its_bracket(venue: Venue) -> None:
    trader, user = venue.exchange(2), venue.wallets[2]["address"]
    rest(venue.exchange(0), "BTC", False, 1, [70_000])
    stop = {"trigger": {"triggerPx": 40_000, "isMarket": True, "tpsl": "sl"}}

    def bracket(kind: Any, price: int, reduces: bool = True) -> Any:
        entry = {"coin": "BTC", "is_buy": True, "sz": 0.01, "limit_px": price}
        exit = entry | {"is_buy": False, "order_type": stop, "reduce_only": reduces}
        orders = [entry | {"order_type": kind, "reduce_only": False}, exit]
        return trader.bulk_orders(orders, grouping="normalTpsl")

    assert "reduce-only trigger" in bracket(GTC, 50_000, reduces=False)["response"]
    assert ["error" in it for it in statuses(bracket(ALO, 70_000))] == [True, True]
    assert venue.info(type="openOrders", user=user) == []
    entry, _ = statuses(bracket(GTC, 50_000))
    cancel(trader, "BTC", [entry["resting"]["oid"]])
    assert venue.info(type="openOrders", user=user) == []


def test_a_stop_for_the_whole_position_follows_its_size_and_can_be_moved(venue: Venue) -> None:
    house, client = venue.exchange(0), connect(venue, 3)
    rest(house, "SOL", False, 50, [151])
    rest(house, "SOL", True, 50, [149])
    client.create_order(SOL, "market", "buy", 2, 151)
    exits = {"grouping": "positionTpsl", "stopLoss": {"triggerPrice": 140}}
    stop = client.create_order(SOL, "market", "buy", 2, 151, exits)
    shown = client.fetch_order(stop["id"], SOL)["info"]["order"]
    assert (shown["sz"], shown["isPositionTpsl"]) == ("0.0", True)
    client.create_order(SOL, "market", "buy", 3, 151)
    moved = client.edit_order(
        stop["id"], SOL, "market", "sell", 0, 150, {"stopLossPrice": 150, "reduceOnly": True}
    )
    eventually(lambda: held(client) == 0)
    ends = [client.fetch_order(it["id"], SOL) for it in (stop, moved)]
    assert [(it["status"], it["filled"]) for it in ends] == [("canceled", 0), ("closed", 5)]


def test_an_edit_keeps_its_order_unless_it_gives_a_new_cloid(venue: Venue) -> None:
    client = connect(venue, 4)
    first, second = ({"clientOrderId": f"0x{it:032x}"} for it in (1, 2))
    old = client.create_order(ETH, "limit", "buy", 1, 2300, first)["id"]
    assert client.edit_order(old, ETH, "limit", "buy", 1, 2301, first)["id"] == old
    new = client.edit_order(old, ETH, "limit", "buy", 2, 2302, second)["id"]
    (live,) = client.fetch_open_orders(ETH)
    assert (live["id"], live["clientOrderId"], live["amount"]) == (new, second["clientOrderId"], 2)
    by_cloid = [client.fetch_order(None, ETH, it) for it in (first, second)]
    assert [(it["id"], it["status"]) for it in by_cloid] == [(old, "canceled"), (new, "open")]


def test_only_a_single_modify_that_repeats_its_cloid_gives_a_new_oid(venue: Venue) -> None:
    client, wallet, cloid = connect(venue, 5), venue.exchange(5).wallet, f"0x{1:032x}"
    old = client.create_order(ETH, "limit", "buy", 1, 2300, {"clientOrderId": cloid})["id"]
    order = {"a": 1, "b": True, "p": "2301", "s": "1", "r": False, "t": GTC, "c": cloid}
    modify, kept = {"oid": cloid, "order": order}, []
    for action in {"type": "batchModify", "modifies": [modify]}, {"type": "modify", **modify}:
        signature = sign_l1_action(wallet, action, None, nonce := now(), None, False)
        venue.post("/exchange", {"action": action, "nonce": nonce, "signature": signature})
        (live,) = client.fetch_open_orders(ETH)
        assert (live["clientOrderId"], live["price"]) == (cloid, 2301)
        kept.append(live["id"] == old)
    assert kept == [True, False]


def test_a_cloid_that_ccxt_gives_a_whole_bracket_names_its_entry(venue: Venue) -> None:
    client, cloid = connect(venue, 1), f"0x{7:032x}"
    exits = {"takeProfit": {"triggerPrice": 160}, "stopLoss": {"triggerPrice": 120}}
    entry = client.create_order(SOL, "limit", "buy", 1, 130, {**exits, "clientOrderId": cloid})
    orders = sorted((int(it["id"]), it["clientOrderId"]) for it in client.fetch_open_orders(SOL))
    assert [name for _, name in orders] == [cloid, None, None]
    client.cancel_order(entry["id"], SOL)


def test_a_moved_stop_is_last_told_as_open_and_stays_a_stop_once_it_has_fired(venue: Venue) -> None:
    trader, cloid = venue.exchange(6), Cloid.from_int(8)
    user = trader.wallet.address

    def stop(level: int) -> Any:
        return {"trigger": {"triggerPx": level, "isMarket": True, "tpsl": "sl"}}

    oid = statuses(trader.order("SOL", True, 1, 170, stop(170), cloid=cloid))[0]["resting"]["oid"]
    with (
        follow(venue, "orderUpdates", user=user) as updates,
        follow(venue, "userEvents", user=user) as events,
    ):
        # The mark is past the new level, and the book has no offer within its limit.
        trader.modify_order(oid, "SOL", True, 1, 100, stop(100), cloid=cloid)
        heard = until(updates, lambda rows: rows[-1]["status"] == "iocCancelRejected")
        told = [(it["order"]["oid"] == oid, it["status"]) for rows in heard for it in rows]
        assert told[:4] == [(True, "open"), (False, "open"), (True, "canceled"), (False, "open")]
        (removed,) = until(events, lambda it: "nonUserCancel" in it)[-1]["nonUserCancel"]
        assert removed["oid"] != oid
    fired = trader.info.query_order_by_cloid(user, cloid)["order"]["order"]
    assert (fired["orderType"], fired["triggerCondition"]) == ("Stop Market", "Triggered")
