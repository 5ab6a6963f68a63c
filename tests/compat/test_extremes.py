"""Each number of each kind of request, set to each extreme in turn, gets an answer or a refusal."""

import itertools
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from conftest import Venue
from test_guards import signed
from trading import IOC, now, rest

NUMBERS = [0, -(2**63), 2**16 - 1, 2**32 - 1, 2**63 - 1, 2**64 - 1]
DECIMALS = ["0", "-1", "1e127", *(f"{2**it // 10**6}" for it in (45, 63, 127))]
TIMES = {"startTime": 1, "endTime": 2**62}
CALL = {"program": 11, "gasLimit": 100_000, "lateGasLimit": 100_000, "spend": "1"}
STOP = {"trigger": {"isMarket": True, "triggerPx": "2600", "tpsl": "sl"}}
ORDER = {"a": 1, "b": True, "p": "2400", "s": "1", "r": False, "t": {"limit": {"tif": "Gtc"}}}
READS = [
    *({"type": it, **TIMES} for it in ("userFunding", "userNonFundingLedgerUpdates")),
    {"type": "userFillsByTime", "aggregateByTime": True, **TIMES},
    {"type": "userFillsByTime", "endTime": 1},
    {"type": "fundingHistory", "coin": "ETH", **TIMES},
    {"type": "candleSnapshot", "req": {"coin": "ETH", "interval": "1M", **TIMES}},
    {"type": "l2Book", "coin": "ETH", "nSigFigs": 5, "mantissa": 5},
    {"type": "marginTable", "id": 1},
    {"type": "orderStatus", "oid": 1},
    {"type": "kestrelLiquidatable", "from": 1},
    *({"type": it, "program": 11} for it in ("kestrelProgram", "kestrelSchema")),
    {"type": "kestrelDryRun", "call": CALL, "trace": True},
    {"type": "kestrelReceipt", "call": 1},
    {"type": "kestrelHistory", "stream": {"trades": 1}, "after": 1, "afterTime": 1, "limit": 1},
    {"type": "kestrelHistory", "stream": {"account": 1}, "after": 0, "limit": 1},
]
ACTIONS = [
    *({"type": "order", "orders": [it], "grouping": "na"} for it in (ORDER, ORDER | {"t": STOP})),
    {"type": "modify", "oid": 1, "order": ORDER},
    {"type": "cancel", "cancels": [{"a": 1, "o": 1}]},
    {"type": "scheduleCancel", "time": 1},
    {"type": "updateLeverage", "asset": 2, "isCross": False, "leverage": 2},
    {"type": "updateIsolatedMargin", "asset": 2, "isBuy": True, "ntli": 1},
    {"type": "kestrelQuote", "quotes": [{"asset": 1, "bids": [["2400", "1"]], "asks": []}]},
    {"type": "kestrelProtect", "asset": 1, "windowMs": 100, "size": "1", "freezeMs": 100},
    {"type": "kestrelCall", **CALL},
    {"type": "kestrelManage", "program": 11, "action": {"scheduleCancel": 1}},
]
STATES = ["clearinghouseState", "historicalOrders", "portfolio", "kestrelProtections"]


def extremes(value: Any) -> Iterator[Any]:
    if isinstance(value, dict):
        yield from ({**value, key: it} for key, own in value.items() for it in extremes(own))
    elif isinstance(value, list):
        for at, own in enumerate(value):
            yield from ([*value[:at], it, *value[at + 1 :]] for it in extremes(own))
    elif str(value).isdigit():
        yield from DECIMALS if isinstance(value, str) else NUMBERS


def test_no_extreme_number_stops_a_node(venue: Venue) -> None:
    wallet, nonces = venue.wallets[0], itertools.count(now())
    user, key, started = wallet["address"], wallet["private_key"], venue.output.read_text()
    rest(venue.exchange(1), "ETH", False, 1, [2500.0])
    venue.exchange(0).order("ETH", True, 1, 2500, IOC)
    actions = [signed(key, it, next(nonces)) for each in ACTIONS for it in extremes(each)]
    for it in (0, 2**64 - 1):
        actions += [signed(key, ACTIONS[0], it), signed(key, ACTIONS[0], next(nonces), it)]
    reads = [it for each in READS for it in extremes(each)] + [{"type": it} for it in STATES]
    with ThreadPoolExecutor(16) as pool:
        answers = list(pool.map(lambda it: venue.post("/exchange", it), actions))
        answers += pool.map(lambda it: venue.post("/info", {**it, "user": user}), reads)
    assert {200, 400, 422} <= {it.status_code for it in answers}
    venue.run("cluster", "wait")
    assert venue.output.read_text() == started
