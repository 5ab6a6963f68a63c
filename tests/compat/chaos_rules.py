"""Checks a record against the promises. Each rule yields a line for each breach."""

from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from itertools import pairwise
from typing import Any

from chaos_record import DOUBT_AGE, LOST, REFUSED, Record, Setting, of_kind

EFFECTS = ("placed", "replaced", "cancelled", "queued", "filled")
NONCES_KEPT = 128


def answers(record: Record) -> list[tuple[tuple[int, int], Any]]:
    """Each update that answers a request, with its turns, and the request's account and nonce."""
    return [
        ((account, it["head"]["answer"]["id"]["session"]), it)
        for account in record.accounts
        for it in whole_answers(record.updates(account))
    ]


def whole_answers(updates: list[Any]) -> list[Any]:
    """Adds to each answer what the turns of its held orders did."""
    found: list[Any] = []
    for update in updates:
        if answer(update):
            found.append({"head": update["head"], "events": list(update["events"])})
        for turn in of_kind(update, "turn"):
            for whole in (it for it in found if it["head"]["answer"] == turn["answer"]):
                whole["events"] += update["events"][1:]
                if turn["rejected"]:
                    whole["events"][turn["place"]] = {"rejected": {"reason": turn["rejected"]}}
    return found


def answer(update: Any) -> bool:
    return update["head"]["answer"] is not None


def durable(record: Record) -> Iterator[str]:
    """Promise 1: what was acknowledged is in the history at the end, as it was told."""
    ran = dict(answers(record))
    for action in (it for it in record.actions if it.acknowledged):
        update = ran.get((action.account, action.nonce))
        wire = action.signed["action"]
        if update is None or not agrees(record.setting, wire, action.answers[0], update):
            yield f"{action} was acknowledged, but the history has {update}"


def agrees(setting: Setting, wire: Any, body: Any, update: Any) -> bool:
    lot, tick = setting.lot, setting.tick
    data = body["response"].get("data")
    if wire["type"] == "kestrelCall":
        return [data] == of_kind(update, "queued")
    if wire["type"] == "modify":
        wanted = (wire["oid"], Decimal(wire["order"]["p"]), Decimal(wire["order"]["s"]))
        replaced = of_kind(update, "replaced")
        return [wanted] == [(r["client_id"], r["price"] * tick, r["lots"] * lot) for r in replaced]
    if wire["type"] == "cancel":
        pairs = zip(wire["cancels"], data["statuses"], strict=True)
        told = [cancel["o"] for cancel, status in pairs if status == "success"]
        return told == [it["client_id"] for it in of_kind(update, "cancelled")]
    pairs = zip(wire["orders"], data["statuses"], strict=True)
    return all(order_agrees(setting, order, status, update) for order, status in pairs)


def order_agrees(setting: Setting, wire: Any, status: Any, update: Any) -> bool:
    lot, tick, tag = setting.lot, setting.tick, int(wire["c"], 16)
    placed = [it["order"] for it in of_kind(update, "placed") if int(it["extras"]["tag"]) == tag]
    if not placed:
        return "error" in status
    (order,) = placed
    fills = [it for it in of_kind(update, "filled") if it["client_id"] == order["client_id"]]
    lots = sum(it["lots"] for it in fills)
    sent = (Decimal(wire["p"]), Decimal(wire["s"]), "buy" if wire["b"] else "sell")
    if sent != (order["price"] * tick, order["lots"] * lot, order["side"]):
        return False
    reasons = [
        r["reason"] for r in of_kind(update, "removed") if r["client_id"] == order["client_id"]
    ]
    # Only a later order of the batch removes one as a self-trade, so that one had come to rest.
    ended_in_its_turn = any(it != "self_trade" for it in reasons)
    if lots < order["lots"] and wire["t"]["limit"]["tif"] != "Ioc" and not ended_in_its_turn:
        return bool(status == {"resting": {"oid": order["client_id"], "cloid": wire["c"]}})
    if not lots:
        return "error" in status
    told, average = status.get("filled"), sum(f["price"] * tick * f["lots"] for f in fills) / lots
    return bool(
        told
        and (told["oid"], Decimal(told["totalSz"])) == (order["client_id"], lots * lot)
        and abs(Decimal(told["avgPx"]) - average) <= Decimal("0.000001")
    )


def at_most_once(record: Record) -> Iterator[str]:
    """A nonce runs at most once, only if it was sent, and every resend gets the first answer."""
    sent = {(it.account, it.nonce) for it in record.actions}
    for name, runs in Counter(name for name, _ in answers(record)).items():
        if runs > 1 or name not in sent:
            yield f"account and nonce {name} ran {runs} times; sent: {name in sent}"
    for action in record.actions:
        if any(it != action.answers[0] for it in action.answers):
            yield f"the answers differ: {action}"


def doubts(record: Record) -> Iterator[str]:
    """A resend settles every doubt, unless the archive has dropped what could tell."""
    times: dict[int, dict[int, int]] = {account: {} for account in record.accounts}
    for account, own in times.items():
        for it in record.history("account", account):
            if answer(update := it["item"]["update"]):
                own[update["head"]["answer"]["id"]["session"]] = it["block"]["time"]
    for action in record.actions:
        if not (action.refused or action.answers or action.past_recall):
            yield f"still in doubt: {action}"
        for attempt in (it for it in action.attempts if it.past_recall):
            ran = times[action.account]
            sent = {
                it.nonce
                for it in record.actions
                if it.account == action.account and it.attempts[0].sent < attempt.ended
            }
            later = [nonce for nonce in ran if nonce > action.nonce and nonce in sent]
            if action.nonce in ran:
                # Its first answer must have been collected, and be old and gone.
                is_old = attempt.ended - action.attempts[0].sent > DOUBT_AGE
                may = bool(action.answers) and is_old and ran[action.nonce] < attempt.kept_since
            elif len(later) >= NONCES_KEPT:
                # The search for a forgotten nonce goes back twice as far.
                lowest = 2 * action.nonce - max(later)
                may = any(ran[it] < attempt.kept_since for it in ran if it >= lowest)
            else:
                may = False
            if not may:
                yield f"the venue could have told, but left it in doubt: {action}"


def refusals(record: Record) -> Iterator[str]:
    """What only got 429, 503 or `err` had no effect, and no other status is given."""
    ran = dict(answers(record))
    for action in record.actions:
        update = ran.get((action.account, action.nonce))
        had_effect = update and (action.refused or any(of_kind(update, it) for it in EFFECTS))
        if had_effect and not action.acknowledged:
            yield f"{action} was turned down, but ran: {update}"
        if any(it.status not in (200, 504, LOST, *REFUSED) for it in action.attempts):
            yield f"an unexpected status: {action}"


def majority(record: Record) -> Iterator[str]:
    """Promise 5: what is first sent without a majority is not acknowledged until it returns."""
    for start, end in record.outages:
        for action in (it for it in record.actions if start < it.attempts[0].sent < end):
            early = (it for it in action.attempts if it.status == 200 and it.ended < end)
            if any(it.body["status"] == "ok" for it in early):
                yield f"acknowledged between {start} and {end}: {action}"


def agreement(record: Record) -> Iterator[str]:
    """Promise 2: one hash for each boundary, and one history."""
    for boundary, count in Counter(boundary for boundary, _ in record.hashes).items():
        if count > 1:
            yield f"boundary {boundary} has {count} hashes"
    first, second = record.histories
    for name in first:
        if first[name] != second[name]:
            yield f"the gateways differ about {name}"


def calls(record: Record) -> Iterator[str]:
    """Promises 3 and 5: each call settles once, in order, and moves all its money or none."""
    ran, settled, vault = dict(answers(record)), [], record.setting.vault
    for account in record.accounts:
        dollars = {
            queued["call"]: int(action.signed["action"]["spend"])
            for action in record.actions
            if action.account == account and (account, action.nonce) in ran
            for queued in of_kind(ran[account, action.nonce], "queued")
        }
        receipts = record.events(account, "receipt")
        if [it["call"] for it in receipts] != sorted(dollars):
            yield f"account {account} queued {sorted(dollars)}, but has receipts {receipts}"
        owed = [dollars.get(it["call"], 0) * -(10**6) for it in receipts if "Ok" in it["outcome"]]
        transfers = record.events(account, "transfer")
        paid = [int(it["amount"]) for it in transfers if it["reason"] == {"program": vault}]
        if paid != owed:
            yield f"account {account} committed {owed}, but paid {paid}"
        settled += [(it["call"], it["settled"]) for it in receipts]
    for earlier, later in pairwise(sorted(settled)):
        if earlier[0] == later[0] or earlier[1] > later[1]:
            yield f"calls and boundaries out of order: {earlier}, {later}"


def streams(record: Record) -> Iterator[str]:
    """Promise 4: streams are whole and in block order, live or read back, on any gateway."""
    yield from record.socket_errors
    for name, items in record.histories[0].items():
        blocks = [(it["block"]["id"]["number"], it["block"]["id"]["lane"]) for it in items]
        if [it["number"] for it in items] != list(range(1, len(items) + 1)):
            yield f"{name} has a gap or a repeat"
        if blocks != sorted(blocks):
            yield f"{name} is not in block order"
        followed = record.followed.get(name, [])
        if followed != items[: len(followed)]:
            yield f"{name} as followed is not its history"


def fills(record: Record) -> Iterator[str]:
    """Each fill is a public trade, and a socket hears an unbroken run of an account's fills."""
    lot = record.setting.lot
    trades = [it["item"]["trade"] for it in record.history("trades", record.setting.market)]
    public = {(it["seq"], it["price"], it["lots"]) for it in trades}
    own = {account: record.events(account, "filled") for account in record.accounts}
    for fill in (it for each in own.values() for it in each):
        if (fill["trade"], fill["price"], fill["lots"]) not in public:
            yield f"no such trade: {fill}"
    for account, each in own.items():
        if (numbers := [it["trade"] for it in each]) != sorted(numbers):
            yield f"account {account} heard of its trades in the order {numbers}"
    for account, heard in record.heard_fills:
        truth = [(it["client_id"], it["lots"] * lot, it["position"] * lot) for it in own[account]]
        run = [(it["oid"], Decimal(it["sz"]), position_after(it)) for it in heard]
        starts = (at for at, it in enumerate(truth) if it == run[0])
        if run and not any(truth[at : at + len(run)] == run for at in starts):
            yield f"account {account} heard {run}"


def position_after(fill: Any) -> Decimal:
    return Decimal(fill["startPosition"]) + Decimal(fill["sz"]) * (1 if fill["side"] == "B" else -1)


def reads(record: Record) -> Iterator[str]:
    """A gateway shows what it has acknowledged, and an account is the sum of its history."""
    yield from (text for text, it in record.reads if it in ("unknown", "unknownOid", 400))
    lot = record.setting.lot
    for account, orders, state in record.holdings:
        shown = {it["oid"]: (Decimal(it["limitPx"]), Decimal(it["sz"])) for it in orders}
        if shown != (live := live_orders(record.setting, record.updates(account))):
            yield f"account {account} shows {shown}, but its history leaves {live}"
        filled = record.events(account, "filled")
        lots = sum(it["lots"] * (1 if it["side"] == "buy" else -1) for it in filled)
        if sum(Decimal(it["position"]["szi"]) for it in state["assetPositions"]) != lots * lot:
            yield f"account {account} shows {state}, but its fills add up to {lots} lots"


def live_orders(setting: Setting, updates: list[Any]) -> dict[int, tuple[Decimal, Decimal]]:
    lot, tick, live = setting.lot, setting.tick, {}
    events = (event for update in updates for event in update["events"] if event != "done")
    for kind, it in (pair for event in events for pair in event.items()):
        if kind in ("placed", "replaced"):
            order = it.get("order", it)
            live[order["client_id"]] = (order["price"] * tick, order["lots"] * lot)
        elif kind == "filled" and it["lots_left"]:
            live[it["client_id"]] = (live[it["client_id"]][0], it["lots_left"] * lot)
        elif kind in ("filled", "cancelled", "removed"):
            del live[it["client_id"]]
    return live


RULES = (durable, at_most_once, doubts, refusals, majority, agreement, calls, streams, fills, reads)
