"""check.py FOLDER [--tamper]: judges the record that load.py wrote. Each rule's name begins with the labels of its groups.

The history is every stream item that any client got. A ledger replays it block by block, and all else that clients were
told is held against that. After a restore, each history is judged apart. --tamper forges the record in many ways, and
requires that the right rule notices each.
"""

import bisect
import collections
import functools
import gc
import hashlib
import json
import multiprocessing
import pickle
import struct
import sys
from decimal import Decimal
from pathlib import Path

from circles import most_cancelled
from codec import decode, encode, tag
from turns import held_orders, join, remainder_of, turn_of

TICK, M, WHOLE = 10_000, 10**6, 2**36 - 1
FORCED_ENDS = {"B": 1023, "A": 1021}  # The low bits of the oid of a fill that no order made.
OLD_GATEWAYS = {"until": 0}  # No gateway of 0.6.0 can tell a fill of this time or later.
FUNDING_RATE_MAX = 5  # Millionths: an eighth of a premium of 4%, for 3 s of an hour, rounded up.
UPGRADE_DELAY = 2000  # The probe's, in ms.
JUMP = 10**7  # Only a restore skips so many numbers.
block_of = lambda head: head["id"]["number"] * 2 + (head["id"]["lane"] == "slow")
atoms, ticks, lots_of = (
    (lambda text: int(Decimal(text) * M)),
    (lambda text: int(Decimal(text) * 100)),
    (lambda text: int(Decimal(text))),
)
ceil = lambda a, b: -(-a // b)
item_of = functools.cache(lambda raw: tag(decode("StreamItem", raw))[1])
CHECKED, FAILED = collections.Counter(), collections.defaultdict(list)
REMOVED = dict(
    rejected="rejected",
    self_trade="selfTradeCanceled",
    margin_short="marginCanceled",
    reduce_only="reduceOnlyCanceled",
    dead_man="scheduledCancel",
    liquidation="liquidatedCanceled",
    market_settled="delistedCanceled",
)
KEPT = {
    "filled",
    "transfer",
    "receipt",
    "moved",
    "balance",
    "key_added",
    "key_revoked",
    "administered",
    "custody",
    "lineup",
    "memo",
    "filled_so_far",
    "program_changed",
    "custody_step",
}
CONSEQUENCES = KEPT - {"key_added", "key_revoked"} | {
    "removed",
    "triggered",
    "marked",
    "declined",
    "frozen",
    "unrecovered",
}
AT_A_TURN = {
    "cannot_fill",
    "too_many_matches",
    "margin_short",
    "stale_price",
    "would_cross",
}  # A held order may yet be rejected for these.
STATUSES, WALLETS = ["active", "no_withdrawals", "reduce_only", "frozen"], set()
rests = lambda order: order["tif"] in ("good_till_cancel", "post_only")
is_quote = lambda order: not order["reduce_only"] and not order["trigger"]
in_book = lambda order: not order["trigger"] and not order.get("held") and not order.get("is_gone")
sign_of = lambda it: 1 if it["side"] == "buy" else -1
escrow_of = lambda call: ceil(call["gas_limit"] + 9 * call["late_gas_limit"], 100)


def rule(name, holds, *detail):
    CHECKED[name] += 1
    if not holds:
        FAILED[name].append(detail)
    return holds


def is_forced(oid, time, tid, side):
    """Whether an oid is that of a fill without an order. A gateway of 0.6.0 gives a seller the buyer's."""
    sides = {side, "B"} if time < OLD_GATEWAYS["until"] else {side}
    return oid >> 10 == tid % 2**43 and any(oid % 1024 == FORCED_ENDS[it] for it in sides)


def fill_row(it):
    oid = None if is_forced(it["oid"], it["time"], it["tid"], it["side"]) else it["oid"]
    return (
        it["time"],
        it["tid"],
        oid,
        it["side"],
        ticks(it["px"]),
        lots_of(it["sz"]),
        atoms(it["fee"]),
        atoms(it["closedPnl"]),
        lots_of(it["startPosition"]),
    )


def money_row(it):
    delta = it.get("delta", it)
    return it["time"], atoms(delta["usdc"]) * (
        -1
        if delta["type"] in ("withdraw", "vaultDeposit")
        or "destination" in delta
        and delta.get("user") in WALLETS
        else 1
    )


def order_row(it, status="open"):
    maybe = lambda read, text: None if text is None else read(text)
    return (
        "rejected" if status.endswith("ejected") and status != "iocCancelRejected" else status,
        it["coin"],
        maybe(lots_of, it["sz"]),
        it["side"],
        maybe(ticks, it["limitPx"]),
        maybe(lambda text: int(text, 16), it["cloid"]),
        it["timestamp"],
        maybe(lots_of, it["origSz"]),
        it["isTrigger"],
    )


def alike(told, true, aged):
    """Once the archive has dropped an order's placing, what only that told may be null."""
    same = lambda a, b: (
        a == b
        or aged
        and (a is None or (a, b) in (("open", "triggered"), ("canceled", "iocCancelRejected")))
    )
    return told is not None and true is not None and all(map(same, told, true))


def ids_given_up(events):
    """The ids of a block's new orders that lost them by shrinking, as only held ones do."""
    placed, given_up = {}, set()
    for n, kind, it in events:
        if kind == "placed":
            placed[n, it["order"]["client_id"]] = it["order"] | dict(order_id=it["order_id"])
        elif kind == "replaced" and (order := placed.pop((n, it["client_id"]), None)):
            shrinks = it["price"] == order["price"] and it["lots"] <= order["lots"]
            if shrinks and it["order_id"] != order["order_id"]:
                given_up.add(order["order_id"])
    return given_up


class Holder:
    def __init__(self):
        self.collateral, self.dead_man, self.orders, self.doomed = 0, None, {}, []
        self.status, self.brackets, self.grants, self.escrow, self.frozen_until = 0, [], {}, 0, {}
        # By oid and by cloid: the block and time of each placing, and the block and number of each fill.
        self.placings, self.trades = collections.defaultdict(list), collections.defaultdict(list)
        # By market: lots, cost and funding index; and the funding of all time, since opening and since the last fill.
        self.stakes, self.paid = (collections.defaultdict(lambda: [0, 0, 0]) for _ in range(2))
        self.fills, self.funding, self.ledger, self.records, self.steps, self.tags = (
            [],
            [],
            [],
            [],
            [],
            {},
        )
        self.views, self.snapshots, self.stories, self.named, self.shadowed = (
            {},
            [(0, {})],
            collections.defaultdict(list),
            collections.defaultdict(list),
            set(),
        )
        # The identities of the views of orders that were open only until their turns rejected them.
        self.undone = set()


class History:
    def __init__(self, R, epoch, abandoned):
        self.R, self.epoch, self.aged = R, epoch, "archive-mib" in R["setup"]["args"]["flags"]
        self.forks = [fork for _, fork in R["restores"][:epoch]]
        self.is_last = epoch == len(R["restores"])
        self.streams, self.times, self.counts, self.arrivals = (
            collections.defaultdict(dict),
            {},
            {},
            {},
        )
        self.oids = abandoned.oids if abandoned else {}
        self.gather()
        self.requests()
        self.replay()
        for key, it in abandoned.references.items() if abandoned else ():
            if (
                tag(it["movement"]["funds"])[0] not in ("deposit", "fund_insurance")
                and self.end > self.forks[-1] + 20
            ):
                rule(
                    "P269 a restore keeps every later movement but deposits",
                    self.references.get(key, {}).get("movement") == it["movement"],
                    key,
                    it,
                )
        self.actions()
        self.reads()
        self.sockets()
        self.commands()

    def keeps(self, epoch, block):
        return (
            epoch == self.epoch
            or epoch < self.epoch
            and all(block <= fork for _, fork in self.R["restores"][epoch : self.epoch])
        )

    def gather(self):
        for epoch, block, time, count, at, wall in self.R["blocks"]:
            if self.keeps(epoch, block):
                rule(
                    "B2 P20 a block has one head",
                    (self.times.setdefault(block, time), self.counts.setdefault(block, count))
                    == (time, count),
                    block,
                )
                self.arrivals.setdefault(block, at)
                if not any(start <= at <= end + 30 for start, end in self.R["wrong_time"]):
                    rule(
                        "P25 the venue's time is not ahead",
                        time < wall * 1000 + 1500,
                        block,
                        time - wall * 1000,
                    )
        for reader, epoch, stream, cursor, number, block, time, raw, _ in self.R["items"]:
            if self.keeps(epoch, block):
                rule(
                    "B4 P119 no gap or repeat", number == cursor + 1, reader, stream, cursor, number
                )
                rule(
                    "B1 B2 P1 P20 all readers get the same",
                    self.streams[stream].setdefault(number, (block, time, raw))
                    == (block, time, raw),
                    reader,
                    stream,
                    number,
                )
                rule(
                    "B2 P20 a block has one head", self.times.setdefault(block, time) == time, block
                )
        for reader, epoch, stream, cursor, after in self.R["subscribed"]:
            if epoch == self.epoch and after != cursor:
                later = [n for n in self.streams[stream] if cursor < n <= after]
                rule(
                    "P119 P177 a resumed stream skips nothing",
                    epoch and after > cursor and not later,
                    reader,
                    stream,
                    cursor,
                    after,
                )
        self.blocks, self.answers, self.end = (
            collections.defaultdict(lambda: collections.defaultdict(list)),
            {},
            max(self.times) - 40,
        )
        for stream, items in self.streams.items():
            last = 0, 0
            for number, (block, _, raw) in sorted(items.items()):
                rule("B4 P119 items are in block order", block >= last[1], stream, number)
                if number != last[0] + 1 and number - last[0] < JUMP:
                    self.end = min(self.end, last[1] - 1)
                    rule("P119 the history is whole", not self.is_last, stream, last, number)
                last = number, block
                self.blocks[block][stream].append(item := item_of(raw))
                if stream[0] == "account" and (answer := item["head"]["answer"]):
                    key = stream[1], answer["id"]["session"], answer["id"]["seq"]
                    rule("P112 P133 a request runs once", key not in self.answers, key)
                    self.answers[key] = block, number, item
        # The last two have the identities of events, since two events can be equal.
        self.turns_of, self.joined = collections.defaultdict(list), {}
        self.held_results, self.in_turns = set(), set()
        # A joined answer has the ids that its held orders took in their turns. These are by the ids that they came with.
        self.turn_ids = {}
        for block, streams in self.blocks.items():
            for (kind, n), items in streams.items():
                if kind == "account":
                    self.join_answers(block, n, items)
        if self.is_last and self.R["last"]:
            for stream, cursor in self.R["last"]["cursors"].items():
                held = [
                    n for n, it in self.streams[stream].items() if it[0] <= self.R["quiet"]["block"]
                ]
                rule(
                    "B1 P1 fresh gateways have all that was told",
                    cursor >= max(held, default=0),
                    stream,
                    cursor,
                )
        self.order_of_blocks = sorted((at, block) for block, at in self.arrivals.items())

    def join_answers(self, block, n, updates):
        """Puts whole answers in the place of their first parts, and notes their held orders' results."""
        key_of = lambda answer: (n, answer["id"]["session"], answer["id"]["seq"])
        is_cut_off = sum(map(held_orders, updates)) != sum(bool(turn_of(it)) for it in updates)
        if is_cut_off and block > self.end:
            [self.answers.pop(key_of(it["head"]["answer"])) for it in filter(held_orders, updates)]
            return
        for update in filter(turn_of, updates):
            key = key_of(turn_of(update)["answer"])
            first = self.answers.get(key, (None, None))
            rule(
                "P218 a turn follows its answer, in that block",
                first[0] == block and first[1] < update["head"]["seq"] and held_orders(first[2]),
                block,
                key,
            )
            self.turns_of[key].append(update)
            self.in_turns |= set(map(id, update["events"]))
        for update in updates:
            self.judge_rejection(block, n, update)
        first_turns = {}
        for update in filter(held_orders, updates):
            key = key_of(update["head"]["answer"])
            self.joined[key], results = join(update, self.turns_of[key], is_for_sender=False)
            rule(
                "P218 each held order has one turn",
                held_orders(update) == len(results) == len(self.turns_of[key]),
                block,
                key,
            )
            in_order = sorted(self.turns_of[key], key=lambda it: turn_of(it)["place"])
            for part, final in zip(in_order, results, strict=False):
                turn = turn_of(part)
                result = tag(update["events"][turn["place"]])[1]
                if own := result and first_turns.get(result["order_id"]):
                    rule(
                        "P218 a shrink is told what its order's turn has left",
                        turn["order_id"] == turn_of(own)["order_id"]
                        and turn["remainder"] == remainder_of(own, result["client_id"]),
                        block,
                        part,
                    )
                    continue
                self.held_results.add(id(final))
                if result:
                    first_turns[result["order_id"]] = part
                    self.turn_ids[block, result["order_id"]] = turn["order_id"]
            whole, _ = join(update, self.turns_of[key], is_for_sender=True)
            self.answers[key] = *self.answers[key][:2], whole

    def judge_rejection(self, block, n, update):
        """Only a turn removes an order as rejected, and for the reason that it names. An immediate one is declined."""
        reason, told = turn_of(update) and turn_of(update)["rejected"], []
        for kind, it in map(tag, update["events"]):
            if kind == "removed" and isinstance(it["reason"], dict):
                told.append(it["reason"]["rejected"])
            elif kind == "declined" and turn_of(update) and not rests(it["order"]):
                told.append(it["reason"])
        if reason or told:
            rule(
                "P218 an order is removed as rejected exactly if its turn says so",
                told == [reason],
                block,
                n,
                update,
            )

    def whole(self, n, update):
        if not held_orders(update):
            return update
        request = update["head"]["answer"]["id"]
        return self.joined[n, request["session"], request["seq"]]

    def ceiling(self, at):
        """No read that ended then can show a later block."""
        place = bisect.bisect(self.order_of_blocks, (at + 3, 0))
        return self.order_of_blocks[place][1] + 20 if place < len(self.order_of_blocks) else 10**9

    def backing_off(self, start, sound):
        """TCP may still be backing off on a link that lost only data a moment ago."""
        earlier = [
            it for _, end, _, _, lost in self.R["cliques"] if 0 <= start - end < 8 for it in lost
        ]
        return " (after a one-way loss)" * any(
            it[-1] == "d" and {int(it[0]), int(it[2])} <= sound for it in earlier
        )

    def requests(self):
        self.sent, last = {}, {}
        for it in self.R["requests"]:
            key, final = (
                (it["account"], it["session"], it["seq"]),
                it["told"][-1][2:] if it["told"] else ("nothing",),
            )
            ran, self.sent[key] = self.answers.get(key), it
            if (
                final[0] == "ack"
                and self.keeps(
                    sum(at < it["told"][-1][0] for at, _ in self.R["restores"]), final[1]
                )
                and final[1] <= self.end
            ):
                rule(
                    "B1 P1 P114 an acknowledgement is in the history",
                    ran == (final[1], final[2], decode("Update", final[3])),
                    key,
                    final[:3],
                )
            if final[0] == "refused":
                rule("B5 P113 a refused request never runs", not ran, key, final)
                rule(
                    "P113 a resend is not refused for want of a majority",
                    not it["resends"] or final[1] == "superseded",
                    key,
                    final,
                )
            if ran:
                rule(
                    "P112 a session's requests are logged in order",
                    (place := (ran[0], ran[2]["head"]["answer"]["ordinal"]))
                    > last.get(key[:2], (0, 0)),
                    key,
                )
                last[key[:2]] = place
            if self.is_last and it["sent"] < self.R["quiet"]["at"] - 5:
                rule(
                    "P114 P115 every request gets an answer",
                    final[0] in ("ack", "refused", "abandoned")
                    or self.aged
                    and final[1:] == ("too_old",),
                    key,
                    it["told"],
                )
                for down, up in self.R["outages"]:
                    if down < it["sent"] < up:
                        rule(
                            "B5 P4 nothing is acknowledged without a majority",
                            final[0] != "ack" or it["told"][-1][0] > up,
                            key,
                        )
                        if ran and it["expires"] and it["told"][-1][0] > it["sent"] + 4:
                            rule(
                                "P26 nothing runs that expired during an outage",
                                all(
                                    "rejected" in each or "declined" in each
                                    for each in ran[2]["events"]
                                ),
                                key,
                                it["sent"],
                                up,
                            )
                    if down + 2 < it["sent"] < up - 0.5:
                        rule(
                            "B5 P4 new requests are refused without a majority",
                            final[0] != "ack" or it["resends"],
                            key,
                        )
                for start, end, *shape in self.R["cliques"]:
                    if start + 3 < it["sent"] < end - 2:
                        rule(
                            "P4 P5 a majority with sound links trades"
                            + self.backing_off(start, shape[1]),
                            final[0] == "ack" and it["told"][-1][0] < it["sent"] + 2,
                            start,
                            shape,
                            final[:2],
                        )
                if final[0] == "refused":
                    near = [
                        kind
                        for kind, start, end in self.R["faults"]
                        if start <= it["told"][-1][0] <= end + 8
                    ]
                    rule("P122 nothing is refused in calm", near, key, final, it["told"][-1][0])
                    for kind, start, end in self.R["faults"]:
                        if (
                            kind in ("gwfreeze", "term", "handover", "limp", "clock")
                            and start <= it["told"][-1][0] <= end + 0.3
                            and near == [kind]
                        ):
                            rule(
                                f"P4 P179 a sound majority refuses nothing: {kind}",
                                final[1] != "no_majority",
                                key,
                                final,
                            )
        self.bodies = {(it["account"], it["body"]["nonce"], 1): it for it in self.R["actions"]}

    # The ledger

    def replay(self):
        self.holders, self.markets, self.custody, self.references, self.calls = (
            collections.defaultdict(Holder),
            {},
            [],
            {},
            {},
        )
        self.levels, self.books, self.time, self.last_order, self.queue, self.paused = (
            collections.defaultdict(dict),
            {},
            0,
            0,
            [],
            {},
        )
        self.funded, self.at_head, self.shares, self.deposited, self.priced, self.share_price = (
            0,
            0,
            collections.Counter(),
            {},
            [],
            0,
        )
        self.net, self.equities, self.by_time, self.boundary_times = (
            0,
            {},
            collections.defaultdict(list),
            {},
        )
        due, self.fund, self.held_back, self.programs = (
            collections.defaultdict(list),
            None,
            0,
            self.R["setup"]["programs"],
        )
        self.leases, self.farewells, self.withdrawals, self.recovered = (
            {},
            [],
            {},
            collections.Counter(),
        )
        self.two_step, self.is_held, self.last_call, self.debts = (
            False,
            False,
            0,
            collections.Counter(),
        )
        # By customer: the deposits that were reversed, what was taken, and what custody was told.
        self.reversed, self.taken_back, self.reported = (collections.Counter() for _ in range(3))
        self.unpaid_gas, self.carried_over, self.last_run = collections.Counter(), set(), {}
        self.debtors, self.reported_before = set(), collections.Counter()
        self.reversal, self.in_the_feed = None, collections.Counter()
        self.rules = 6 if self.R["setup"]["args"]["last_release"] else 7
        # Of the probe: its last call, its wake-ups by name, its code, and the programs' clock at block 0.
        self.chain, self.wake_ups, self.clock, self.upgrade, self.upgrades = b"", {}, None, None, 0
        self.code_hash, self.users = hashlib.sha256(self.R["setup"]["probe"]).digest(), set()
        for it in self.R["queries"]:
            if tag(it["query"])[0] == "keys":
                rule("P143 another's account is private", "Err" in it["result"], it["query"])
            if "Ok" in it["result"] and it["epoch"] == self.epoch:
                due[block := block_of(it["result"]["Ok"][0])].append(it)
                rule(
                    "P121 a reply is no older than what was told",
                    block >= it["floor"],
                    it["query"],
                    block,
                    it["floor"],
                )
        for block in range(2, self.end + 1):
            if block & 1 and block % 20 != 1:
                continue
            self.block, self.now, self.streams_now = (
                block,
                self.times.get(block),
                self.blocks.get(block, {}),
            )
            self.by_time[self.now].append(block)
            self.run_block()
            for it in due[block]:
                self.reply(it)
        self.hangups()

    def is_calm(self, start, end):
        return not any(
            began - 1 <= end and start <= ended + 8 for _, began, ended in self.R["faults"]
        )

    def hangups(self):
        last = {}
        for n, session, seq, at, _ in self.R["hangups"]:
            sent, last[n, session] = (
                [
                    self.sent[n, session, it]
                    for it in range(last.get((n, session), 0) + 1, seq + 1)
                    if (n, session, it) in self.sent
                ],
                seq,
            )
            if (
                any(
                    "cancel_on_disconnect" in it["ops"][0]
                    and it["epoch"] == self.epoch
                    and it["told"]
                    and it["told"][-1][0] < at
                    for it in sent
                )
                and self.is_calm(at, at + 2)
                and at < self.R["quiet"]["at"]
                and self.ceiling(at) <= self.end
            ):
                rule(
                    "P221 a closed connection ends its lease at once",
                    any(
                        k == n and at < self.arrivals.get(block, at + 1) < at + 2
                        for k, block in self.farewells
                    ),
                    n,
                    at,
                )

    def run_block(self):
        """Replays a block in the order in which it ran: the requests, the held orders' turns, and the close."""
        block, streams = self.block, self.streams_now
        told = {n: items for (kind, n), items in streams.items() if kind == "account"}
        self.waiting = collections.defaultdict(collections.deque)
        for n, items in told.items():
            self.waiting[n].extend(self.whole(n, it) for it in items if not turn_of(it))
        events = [
            (n, *tag(event))
            for n, items in self.waiting.items()
            for it in items
            for event in it["events"]
        ]
        self.rules = max([self.rules, *(it["rules"] for _, kind, it in events if kind == "lineup")])
        if self.rules >= 7 and self.now:
            OLD_GATEWAYS["until"] = min(OLD_GATEWAYS["until"], self.now)
        self.passed = collections.defaultdict(list)
        for it in [it for _, kind, each in events if kind == "marked" for it in each]:
            self.passed[it["market"]].append(it)
        self.marked = {m: each[-1] for m, each in self.passed.items()}
        self.leaving = {(n, it["client_id"]) for n, kind, it in events if kind == "removed"}
        self.unfit = {
            (n, it["client_id"])
            for n, kind, it in events
            if kind == "removed" and it["reason"] == "margin_short"
        }
        self.sides, self.ids, self.is_switch_due, self.liquidated = (
            collections.defaultdict(list),
            [],
            set(),
            {},
        )
        self.turns, self.replayed, self.moments, self.drawn, self.owed = (
            collections.deque(),
            set(),
            [],
            self.last_order,
            collections.Counter(),
        )
        for n, kind, it in events:
            if kind == "filled":
                self.sides[it["market"], it["trade"]].append((n, it))
        self.trades, self.collected = collections.defaultdict(collections.deque), []
        for m, number in sorted(self.sides):
            self.trades[m].append(number)
        for n, items in told.items():
            self.tell(n, self.holders[n], items)
        answers = sorted(
            (it["head"]["answer"]["ordinal"], n, it["head"]["seq"])
            for n, items in self.waiting.items()
            for it in items
            if it["head"]["answer"]
        )
        if not block & 1 and block in self.counts:
            rule(
                "B12 P120 a block's requests are all answered",
                [it[0] for it in answers] == list(range(self.counts[block])),
                block,
            )
        answered = sorted(
            (it for items in self.waiting.values() for it in items if it["head"]["answer"]),
            key=lambda it: it["head"]["answer"]["ordinal"],
        )
        self.drawn_late, least = set(), 2**64
        for number in reversed(
            [
                it["order_id"]
                for update in answered
                for kind, it in map(tag, update["events"])
                if kind == "placed"
            ]
        ):
            if number > (least := min(least, number)):
                self.drawn_late.add(number)
        if self.rules < 7:
            self.drawn_late |= ids_given_up(events)
        self.phase = "requests"
        if block - 1 in self.forks:
            self.restore()
        prices = [self.run_request(n, seq) for _, n, seq in answers]
        self.has_prices = any(prices)
        if (
            any(prices)
            and block in self.arrivals
            and self.is_calm(self.arrivals[block], self.arrivals[block])
        ):
            rule(
                "P217 a block's prices come after its other requests",
                prices == sorted(prices),
                block,
                prices,
            )
        for (n, _), lease in self.leases.items():
            if (
                not block & 1
                and self.now
                and lease["ends"] is not None
                and lease["ends"] <= self.now
            ):
                self.pull(n, lease, not lease["is_unsure"] and block - 2 in self.times)
                lease["ends"] = None
            elif lease["is_unsure"]:
                self.pull(n, lease, False)
        self.phase = "turns"
        while self.turns:
            self.take_turn(*self.turns.popleft())
        self.phase = "close"
        if self.now and self.time and self.now < self.time:
            for it in self.holders.values():
                it.dead_man = it.dead_man and it.dead_man - (self.time - self.now)
                it.frozen_until.clear()
            for it in self.leases.values():
                it["ends"] = it["ends"] and it["ends"] - (self.time - self.now)
            for it in map(self.calls.get, self.queue):
                it["expiries"] = [
                    (block, max(0, at - (self.time - self.now))) for block, at in it["expiries"]
                ]
        for m, it in self.marked.items():
            self.markets[m]["current"] = it["mark"]
        self.make_due()
        for n, items in list(self.waiting.items()):
            while items:
                self.update(n, items.popleft())
        for m, it in self.marked.items():
            market = self.markets[m]
            if it["funding_rate"] is not None:
                rule(
                    "P46 funding follows its rate, within bounds",
                    abs(it["funding_rate"]) <= FUNDING_RATE_MAX
                    and it["funding_index"]
                    == market["index"] + it["funding_rate"] * it["mark"] * TICK,
                    block,
                    it,
                )
            for each in self.passed[m]:
                if each["mark"] != market["mark"] and market["status"] != "settled":
                    rule(
                        "P57 a mark is a price that the oracle sent",
                        each["mark"] in market["votes"],
                        block,
                        each,
                    )
            if (
                abs(it["mark"] - market["mark"]) > market["mark"] // 4 + 1
                and market["vote"] == it["mark"]
                and market["wild"]
                and not market["tamed"]
            ):
                rule(
                    "P59 a jump stands for 1.5 s first",
                    self.now - market["wild"] >= 1500,
                    block,
                    it,
                    market["mark"],
                    self.now - market["wild"],
                )
            if it["funding_rate"] is not None:
                self.funded = block
            market["marks"].append((self.now, market["mark"]))
            market.update(
                index=it["funding_index"],
                tamed=False,
                **(
                    dict(
                        mark=it["mark"],
                        wild=None if market["vote"] == it["mark"] else market["wild"],
                    )
                    if it["mark"] != market["mark"]
                    else {}
                ),
            )
        self.close(events)
        self.time = self.now if not block & 1 else self.time

    def restore(self):
        """It comes before its block's requests."""
        self.is_held, self.transferred_again = True, collections.Counter()
        [it.grants.clear() for it in self.holders.values()]
        if self.upgrade and "call" in self.upgrade:
            self.calls[self.upgrade["call"]]["expiries"].append((self.block, 0))
        else:
            self.upgrade = None
        for n, it in [
            (n, it["events"][0]["moved"])
            for n, items in self.waiting.items()
            for it in items
            if not it["head"]["answer"] and "moved" in it["events"][0]
        ]:
            if tag(it["movement"]["funds"])[0] in (
                "withdraw",
                "request_withdrawal",
                "transfer",
                "sub_account_transfer",
            ):
                self.move_again(n, it)
        while self.waiting[0] and not self.waiting[0][0]["head"]["answer"]:
            self.update(0, self.waiting[0].popleft())
        self.cancel_circles()

    def cancel_circles(self):
        """What a circle of customers cancels of a sub-account's claim, its master owes it."""
        between_customers = collections.Counter()
        for (payer, receiver), amount in self.transferred_again.items():
            between_customers[self.customer(payer), self.customer(receiver)] += amount
        for (payer, receiver), amount in self.transferred_again.items():
            master = self.customer(receiver)
            if master not in (receiver, self.customer(payer)):
                circling = most_cancelled(between_customers, self.customer(payer), master)
                self.debts[master, receiver] += min(amount, circling)

    def move_again(self, n, moved):
        """A restore has carried a movement over. What it takes from an account is owed, to the venue or to a receiver."""
        reference, (kind, it) = moved["movement"]["reference"], tag(moved["movement"]["funds"])
        rule(
            "P269 a restore makes a movement again only once",
            (n, reference) not in self.references,
            self.block,
            moved,
        )
        self.references[n, reference] = moved
        self.carried_over.add((n, reference))
        if kind in ("withdraw", "request_withdrawal"):
            self.debts[n, None] += it if kind == "withdraw" else it["amount"]
            kind == "withdraw" or self.request_withdrawal(n, reference, it)
        elif kind in ("transfer", "sub_account_transfer"):
            self.debts[
                (n, it.get("to") or it["sub_account"])[:: 1 if it["amount"] > 0 else -1]
            ] += abs(it["amount"])
            if kind == "transfer":
                self.transferred_again[n, it["to"]] += it["amount"]
        elif kind == "withdraw_fees":
            self.net -= it
        elif kind == "deposit":
            self.recovered[reference] = self.in_the_feed[reference] = it["amount"]
        elif kind == "reverse_deposit":
            deposit = self.references[0, it]["movement"]["funds"]["deposit"]
            self.reversed[self.customer(deposit["account"])] += deposit["amount"] * (
                it not in self.recovered
            )
            self.recovered[it] = deposit["amount"] - self.unrecovered
            self.in_the_feed[it] = deposit["amount"]
        else:
            self.net += it["amount"] if kind == "void_withdrawal" else 0
            self.move(n, reference, kind, it)

    def request_withdrawal(self, n, reference, it):
        withdrawal = dict(account=n, reference=reference, amount=it["amount"])
        self.withdrawals[n, reference] = dict(
            withdrawal=withdrawal,
            destination=it["destination"],
            block=self.block // 2,
            state="pending",
        )

    def tell(self, n, holder, updates):
        """What follows the order in which an account is told: its history, and each fill's position and profit."""
        block, stakes, last_trades = self.block, {}, {}
        for update in updates:
            kept = [
                event
                for event in update["events"]
                for kind, it in [tag(event)]
                if kind in KEPT
                and not (
                    kind == "moved"
                    and it["repeat"]
                    or kind == "filled_so_far"
                    and not it["removed"]
                )
            ]
            for item, event in enumerate(kept):
                kind, it = tag(event)
                holder.records.append((block, update["head"]["seq"], item, self.now, event))
                if kind == "transfer":
                    (holder.funding if "funding_paid" in it["reason"] else holder.ledger).append(
                        (block, (self.now, it["amount"]))
                    )
                if kind != "filled":
                    continue
                m, sign = it["market"], sign_of(it)
                if self.rules >= 7:
                    is_later = it["trade"] > last_trades.get(m, 0)
                    rule("B4 P218 fills are told in trade order", is_later, block, n, it)
                    last_trades[m] = it["trade"]
                stake = stakes.setdefault(m, holder.stakes[m][:2])
                closed = min(it["lots"], abs(stake[0])) if stake[0] * sign < 0 else 0
                released = ceil(stake[1] * closed, abs(stake[0])) if closed else 0
                rate = self.markets[m]["terms"].get(it["kind"] + "_fee", 0)
                rate = (
                    rate
                    if any(each["kind"] == "taker" for _, each in self.sides[m, it["trade"]])
                    else max(rate, 0)
                )
                rule(
                    "P32 P218 a fill's figures follow the formulas, in the order told",
                    (it["realised"], it["fee"], it["position"])
                    == (
                        -sign * closed * it["price"] * TICK - released,
                        ceil(it["lots"] * it["price"] * TICK * rate, M),
                        stake[0] + sign * it["lots"],
                    ),
                    block,
                    n,
                    it,
                    stake,
                )
                holder.fills.append(
                    (
                        block,
                        (
                            self.now,
                            (it["trade"] << 12 | m) % 2**53,
                            it["client_id"],
                            "B" if sign > 0 else "A",
                            it["price"],
                            it["lots"],
                            it["fee"],
                            it["realised"],
                            stake[0],
                        ),
                    )
                )
                holder.tags[holder.fills[-1][1][1]] = it["tag"]
                stake[:] = (
                    stake[0] + sign * it["lots"],
                    stake[1] - released + sign * (it["lots"] - closed) * it["price"] * TICK,
                )
                for name in (it["client_id"], it["tag"]) * (it["client_id"] is not None):
                    holder.trades[name].append((block, len(holder.fills)))

    def run_request(self, n, seq):
        queue, ops = self.waiting[n], []
        rule(
            "P32 P112 an account's answers are in log order",
            queue and queue[0]["head"]["seq"] <= seq,
            self.block,
            n,
            seq,
        )
        while queue and queue[0]["head"]["seq"] <= seq:
            ops = self.update(n, queue.popleft())
        if any(kind in ("set_prices", "admin") for kind, _ in ops):
            self.make_due()
            self.moments.append({m: it["current"] for m, it in self.markets.items()})
            while self.run_waterfall():
                pass
        return any(kind == "set_prices" for kind, _ in ops)

    def make_due(self, moved=()):
        """A mark that has been replaced within the block is sure to have been fresh."""
        time = self.now if self.phase == "close" else self.time
        untrusted = {
            m
            for m, it in self.markets.items()
            if it["status"] == "halted" or time and it["voted"] and self.is_stale(m, time)
        }
        for holder in self.holders.values():
            for it in holder.orders.values():
                if (
                    it["trigger"]
                    and it["market"] not in untrusted
                    and self.is_reached(it, self.markets[it["market"]]["current"])
                ):
                    it["may_be_due"] = True
                    if it["market"] in moved and not self.bracket_of(holder, it):
                        it["is_due"] = True

    def run_waterfall(self):
        """It runs within the request that moves a mark. Replays its next trade or removal, if it has one."""
        trades_later = {n for n, _, _, events in self.turns if any("filled" in it for it in events)}
        heads = {
            n: next(
                (
                    it
                    for it in queue
                    if it["head"]["answer"] or not self.is_aside(n, *tag(it["events"][0]))
                ),
                None,
            )
            for n, queue in self.waiting.items()
        }
        heads = {n: it["events"][0] for n, it in heads.items() if it and not it["head"]["answer"]}
        for n, event in heads.items():
            kind, it = tag(event)
            if kind == "removed" and (
                it["reason"] == "liquidation"
                and n not in trades_later
                or any(each["client_id"] == it["client_id"] for each in self.holders[n].doomed)
            ):
                return self.run_to(n, event)
            if kind == "filled" and it["trade"] == self.next_trade(m := it["market"]):
                sides, marks = (
                    self.sides[m, it["trade"]],
                    [each["mark"] for each in self.passed[m] if it["trade"] <= each["last_trade"]],
                )
                if self.markets[m]["status"] == "halted" and it["kind"] not in (
                    "takeover",
                    "taken_over",
                ):
                    continue  # A later request may open the market. Otherwise the close judges it.
                if (marks[:1] == [self.markets[m]["current"]] or not self.passed[m]) and all(
                    each["kind"] != "taker"
                    and heads.get(k) == {"filled": each}
                    and not self.holders[k].orders.get(each["client_id"], {}).get("held")
                    for k, each in sides
                ):
                    return all([self.run_to(k, {"filled": each}) for k, each in sides])

    def is_aside(self, n, kind, it):
        return (
            kind in ("transfer", "moved", "filled_so_far", "frozen")
            or kind == "removed"
            and it["reason"] in ("operator", "margin_short", "self_trade", "cancel_all")
        )

    def next_trade(self, m):
        numbers = self.trades[m]
        while numbers and all(
            (n, m, numbers[0]) in self.replayed for n, _ in self.sides[m, numbers[0]]
        ):
            numbers.popleft()
        return numbers[0] if numbers else None

    def run_to(self, n, event):
        """Replays an account's updates up to the one that is this event. Says whether it was still to come."""
        queue = self.waiting[n]
        if not (found := next((it for it in queue if it["events"] == [event]), None)):
            return False
        # A freeze counts from the fill that sets it off, so also at its maker's later turns.
        while queue and (
            queue[0]["head"]["seq"] <= found["head"]["seq"]
            or not queue[0]["head"]["answer"]
            and "frozen" in queue[0]["events"][0]
        ):
            self.update(n, queue.popleft())
        return True

    def would_be_held(self, holder, order, is_new, without=()):
        sign = sign_of(order)
        return (
            self.markets[order["market"]]["holds"]
            and not order["trigger"]
            and (
                not rests(order)
                or is_new
                and order["reduce_only"]
                and (
                    holder.stakes[order["market"]][0] * sign >= 0
                    or self.has_held_entry(holder, order)
                )
                or any(
                    it["market"] == order["market"]
                    and it["side"] != order["side"]
                    and sign * it["price"] <= sign * order["price"]
                    and in_book(it)
                    and (n, it["client_id"]) not in without
                    for n, each in self.holders.items()
                    for it in each.orders.values()
                )
            )
        )

    def has_held_entry(self, holder, exit):
        """A rejected entry may have been held until its turn. Its reason or the exit's id shows that."""
        return any(
            self.holders[n] is holder
            and it["market"] == exit["market"]
            and it["side"] != exit["side"]
            and not it["reduce_only"]
            and it["held"] is op
            and not it.get("is_gone")
            and (
                it["was_held"] or exit["order_id"] in self.drawn_late
                if it["order_id"] is None
                else holder.orders.get(it["client_id"]) is it
            )
            for n, it, op, _ in self.turns
        )

    def take_turn(self, n, order, op, events):
        holder = self.holders[n]
        if order["held"] is not op or holder.orders.get(order["client_id"]) is not order:
            return rule(
                "P218 what removes a resting order removes a held one",
                not any("filled" in it for it in events),
                self.block,
                n,
                order,
            )
        CHECKED["orders held to the close"] += 1
        order["held"] = None
        if rests(order) and (
            (n, order["client_id"]) not in self.leaving or any("filled" in it for it in events)
        ):
            rule(
                "P217 a held order takes its place after all requests of its block",
                order["order_id"] > self.drawn,
                self.block,
                n,
                order,
            )
            self.drawn = max(self.drawn, order["order_id"])
        for event in events:
            self.event(n, holder, *tag(event), op, True)
        if order.pop("has_expired", False):
            is_gone = holder.orders.get(order["client_id"]) is not order
            rule("P26 a held order that has expired does not rest", is_gone, self.block, n, order)

    def pull(self, n, lease, is_sure):
        for it in self.holders[n].orders.values():
            if is_quote(it) and (it["market"] in lease["markets"] or not lease["markets"]):
                it["may_be_pulled"] = True
                is_sure and it.setdefault(
                    "dead", ("P221 a lease that ends pulls its quotes", self.block)
                )

    def customer(self, n):
        return self.R["setup"]["masters"].get(n, n)

    def family(self, n):
        return [n] + [sub for sub, master in self.R["setup"]["masters"].items() if master == n]

    def status(self, n):
        return max(
            self.holders[n].status, self.holders[self.R["setup"]["masters"].get(n, n)].status
        )

    def bracket_of(self, holder, order):
        return next(
            (
                it
                for it in holder.brackets
                if it["market"] == order["market"] and order["client_id"] in it["exits"]
            ),
            None,
        )

    def close(self, events):
        block = self.block
        for number in sorted(self.ids):
            if block & 1:
                rule(
                    "P73 a revert uses up no order id",
                    number == self.last_order + 1 or number == min(self.ids),
                    block,
                    number,
                    self.last_order,
                )
            rule("P32 order ids rise", number > self.last_order, block, number, self.last_order)
            self.last_order = number
        trades = {
            (key[1], it["seq"]): it
            for key, items in self.streams_now.items()
            if key[0] == "trades"
            for it in items
        }
        rule("B4 P160 trades and fills match", trades.keys() == self.sides.keys(), block)
        for key, sides in self.sides.items():
            terms = {
                (it["price"], it["lots"])
                for it in [it for _, it in sides] + [trades.get(key, sides[0][1])]
            }
            rule(
                "P31 P33 a trade has two parties",
                len(terms) == 1
                and len({n for n, _ in sides})
                == len({it["side"] for _, it in sides})
                == len(sides)
                == 2,
                block,
                key,
            )
            if (it := sides[0][1])["kind"] in ("deleveraged", "settled") or sides[-1][1][
                "kind"
            ] == "deleveraged":
                gain = [
                    (self.mark_at(it) - it["price"]) * sign_of(it)
                    for _, it in sides
                    if it["kind"] != "liquidated"
                ]
                rule(
                    "P47 P50 forced trades are free, and at the mark or against their payer",
                    max(gain) <= 0 and not any(it["fee"] for _, it in sides),
                    block,
                    sides,
                )
        self.deleveraging(events)
        for key, items in self.streams_now.items():
            for it in items * (key[0] == "book"):
                for side in ("bids", "asks"):
                    self.levels[key[1], side].update(
                        {level["price"]: level["lots"] for level in it[side]}
                    )
        for m in self.markets:
            rule(
                "P31 positions sum to zero",
                not sum(it.stakes[m][0] for it in self.holders.values()),
                block,
                m,
            )
        resting = collections.defaultdict(collections.Counter)
        for n, holder in self.holders.items():
            if not block & 1 and self.now and holder.dead_man and holder.dead_man <= self.now:
                holder.dead_man = None
                self.is_switch_due.discard(n)
                rule("P42 a switch fires at its close", not holder.orders, block, n)
            for order in holder.doomed:
                rule(
                    "P43 exits go when their position ends",
                    holder.orders.get(order["client_id"]) is not order,
                    block,
                    n,
                    order,
                )
            holder.doomed = []
            for it in holder.brackets * (not block & 1):
                if not (is_live := any(name in holder.orders for name in it["exits"])):
                    holder.brackets.remove(it)
                rule(
                    "P215 exits go once their entry has left nothing open",
                    not is_live or it["open"] or it["entry"] in holder.orders,
                    block,
                    n,
                    it,
                )
            for it in holder.orders.values():
                market, level = (
                    self.markets[it["market"]],
                    self.levels[it["market"], "bids" if it["side"] == "buy" else "asks"].get(
                        it["price"], 0
                    ),
                )
                if "dead" in it and not block & 1:
                    rule(
                        it["dead"][0],
                        it["dead"][1] >= block and "P220" in it["dead"][0],
                        block,
                        n,
                        it,
                    )
                # Doubt leaves a stop unfinished. It then waits at level 0, outside the book.
                if (
                    (fired := it.pop("fired", None))
                    and self.has_doubt(holder)
                    and (
                        it["tif"] not in ("good_till_cancel", "post_only")
                        or level
                        < sum(
                            other["lots"]
                            for each in self.holders.values()
                            for other in each.orders.values()
                            if not other["trigger"]
                            and all(other[term] == it[term] for term in ("market", "side", "price"))
                        )
                    )
                ):
                    it.update(trigger={fired: 0}, unfinished=True)
                rule(
                    "P34 an immediate order never rests",
                    it["trigger"] or it["tif"] in ("good_till_cancel", "post_only"),
                    block,
                    n,
                    it,
                )
                rule("P47 a settled market has no orders", market["status"] != "settled", block, n)
                if not it["trigger"]:
                    resting[it["market"], "bids" if it["side"] == "buy" else "asks"][
                        it["price"]
                    ] += it["lots"]
                elif (
                    not block & 1
                    and self.is_fresh(it["market"])
                    and not (it.get("unfinished") and self.has_doubt(holder))
                ):
                    if (
                        not (bracket := self.bracket_of(holder, it))
                        or bracket["open"]
                        and bracket["woke"] != (block, "close")
                    ):
                        rule(
                            "P44 a trigger that is reached fires",
                            not self.is_reached(it, market["mark"]),
                            block,
                            n,
                            it,
                            market["mark"],
                            bracket,
                        )
                        rule(
                            "P213 a mark that has passed fires its triggers",
                            not it.get("is_due"),
                            block,
                            n,
                            it,
                        )
            if n in self.R["setup"].get("cross", ()) and all(
                self.is_fresh(m) for m, it in holder.stakes.items() if it[0]
            ):
                rule(
                    "P49 P51 no deficit outlasts a close",
                    self.equity(holder) >= 0,
                    block,
                    n,
                    self.equity(holder),
                )
            if block == self.funded + 20:
                rule(
                    "P46 funding reaches collateral within seconds",
                    not any(self.unpaid(m, it) for m, it in holder.stakes.items()),
                    block,
                    n,
                )
            if n in self.waiting:
                holder.snapshots.append((block, dict(holder.views)))
            self.equities[n, block] = (
                self.equity(holder),
                tuple((m, it[0]) for m, it in sorted(holder.stakes.items()) if it[0]),
            )
        if block & 1 or block - 2 in self.times:
            rule(
                "P42 a switch fires only when due",
                not self.is_switch_due,
                block,
                self.is_switch_due,
            )
        for m in self.markets:
            book = [
                {price: lots for price, lots in self.levels[m, side].items() if lots}
                for side in ("bids", "asks")
            ]
            self.levels[m, "bids"], self.levels[m, "asks"] = book
            rule(
                "P119 deltas add up to the live orders",
                book == [resting[m, "bids"], resting[m, "asks"]],
                block,
                m,
            )
            rule(
                "P33 the book is not crossed",
                not all(book) or max(book[0]) < min(book[1]) or self.is_crossed_by_the_dead(m),
                block,
                m,
            )
            self.books[m, block] = [sorted(book[0].items(), reverse=True), sorted(book[1].items())]
        moved, events = (
            collections.Counter(),
            [it for it in events if not any(it[2] is each for each in self.collected)],
        )
        for n, kind, it in events:
            if kind == "transfer" and it["reason"] in ("deposit", "withdrawal") and n:
                moved[n, it["amount"]] += 1
            elif kind == "custody" and it["account"]:
                moved[it["account"], it["amount"]] -= 1
        rule(
            "P54 account 0 hears of every deposit and withdrawal",
            not any(moved.values()),
            block,
            moved,
        )
        for n, kind, it in events:
            if kind == "transfer" and (reason := tag(it["reason"]))[0] in (
                "transfer",
                "sub_account",
                "withdrawal_requested",
                "withdrawal_voided",
            ):
                self.owed[n, *reason] -= it["amount"]
            elif kind == "transfer" and it["reason"] == "deposit_reversed":
                self.taken_back[self.customer(n)] -= it["amount"]
                self.net += it["amount"]
        for n in {*self.reversed, *self.taken_back}:
            sums = self.reported[n], self.taken_back[n], self.reversed[n]
            rule(
                "P233 a reversal takes what custody is told, and no more than is owed",
                sums[0] <= sums[1] <= sums[2],
                block,
                n,
                sums,
            )
        if self.rules >= 7 and block - 1 not in self.forks:
            for n in self.reversed.keys() - self.debtors:
                self.judge_reversals(n, events)
        self.reported_before = self.reported.copy()
        self.debtors = {n for n, amount in self.reversed.items() if amount > self.taken_back[n]}
        if self.rules >= 7 and not block & 1:
            for n in [n for customer in self.debtors for n in self.family(customer)]:
                self.judge_debtors_quotes(n)
        for (n, reason, other), left in list(self.owed.items()):
            if other and left > 0 and self.debts[n, other] >= left:
                self.debts[n, other] -= left
                self.owed.update({(n, reason, other): -left, (other, reason, n): left})
        for (n, reason, other), left in self.owed.items():
            if self.forks and other != n == self.customer(other):
                rule("P269 a master pays its sub-account only what it owes", left <= 0, block, n)
            name = (
                "P230 a transfer leaves and arrives in its block"
                if other
                else "P232 P233 custody's steps move what they say"
            )
            rule(name, not left, block, n, reason, other, left)
        if block & 1:
            self.slow_block(events)
        for n, holder in self.holders.items():
            true = sum(
                self.calls[it]["escrow"] for it in self.queue if self.calls[it]["sender"] == n
            )
            true += (
                90_000 * len(self.wake_ups)
                if n == self.programs["probe"]
                else self.upgrade["escrow"]
                if n == 1 and self.upgrade and "block" not in self.upgrade
                else 0
            )
            # Nothing tells which wake-ups the TWAP has scheduled, but in the end it has none.
            is_open = n == self.programs["twap"] and not (self.is_last and block == self.end)
            rule(
                "P81 P244 P245 unused escrow returns",
                holder.escrow >= 0 if is_open else holder.escrow == true,
                block,
                n,
                holder.escrow,
                true,
            )
            holder.escrow = holder.escrow if is_open else true

    def judge_reversals(self, customer, events):
        """A customer who owed nothing loses money to reversals, or to the close if some has become free since."""
        family, taken, before_answers = self.family(customer), 0, 0
        is_taking = lambda kind, it: kind == "transfer" and it["reason"] == "deposit_reversed"
        for n in family:
            own = until_its_last_answer = 0
            for update in self.streams_now.get(("account", n), ()):
                own -= sum(
                    it["amount"] for kind, it in map(tag, update["events"]) if is_taking(kind, it)
                )
                until_its_last_answer = own if update["head"]["answer"] else until_its_last_answer
            taken, before_answers = taken + own, before_answers + until_its_last_answer
        may_have_freed = self.has_prices or any(
            kind in ("marked", "administered") or n in family and not is_taking(kind, it)
            for n, kind, it in events
        )
        if least := before_answers if may_have_freed else taken:
            told = self.reported[customer] - self.reported_before[customer]
            name = "P233 a reversal calls nothing unrecovered that it has taken"
            rule(name, told >= least, self.block, customer, told, least)

    def judge_debtors_quotes(self, n):
        holder, quoted = self.holders[n], collections.Counter()
        for it in holder.orders.values():
            if is_quote(it) and "dead" not in it:
                quoted[it["market"], sign_of(it)] += it["lots"]
        rule(
            "P233 a debtor keeps only quotes that could close its position",
            all(lots <= -sign * holder.stakes[m][0] for (m, sign), lots in quoted.items()),
            self.block,
            n,
            quoted,
        )

    def is_crossed_by_the_dead(self, m):
        live = [
            it
            for each in self.holders.values()
            for it in each.orders.values()
            if it["market"] == m and in_book(it) and "dead" not in it
        ]
        return max([it["price"] for it in live if it["side"] == "buy"], default=0) < min(
            [it["price"] for it in live if it["side"] == "sell"], default=2**32
        )

    def mark_at(self, fill):
        marks = self.passed[fill["market"]] or [self.markets[fill["market"]] | dict(last_trade=0)]
        return next((it for it in marks if fill["trade"] <= it["last_trade"]), marks[-1])["mark"]

    def deleveraging(self, events):
        """Payers lose against the mark only what the fund lacks, and in one market alike, by docs/traders/rules.md."""
        gain = lambda it: (self.mark_at(it) - it["price"]) * sign_of(it) * it["lots"] * TICK
        paid = {
            (it["market"], it["trade"]): it
            for _, kind, it in events
            if kind == "filled" and it["kind"] == "deleveraged"
        }
        others = [
            it
            for n, kind, it in events
            if n == self.fund and kind == "filled" and (it["market"], it["trade"]) not in paid
        ]
        if paid:
            # So the fund ends with no more than it holds back, and what else the block brought it.
            income = sum(max(0, gain(it)) for it in others) - sum(
                it["amount"]
                for n, kind, it in events
                if n != self.fund and kind == "transfer" and "liquidation_fee" in it["reason"]
            )
            income += sum(
                max(0, it["amount"])
                for n, kind, it in events
                if kind == "custody"
                and not it["account"]
                or n == self.fund
                and kind == "transfer"
                and "funding_paid" in it["reason"]
            )
            fund = self.holders.get(self.fund, Holder())
            income += sum(max(0, self.unpaid(m, it)) for m, it in fund.stakes.items())
            # The waterfall ran within an earlier request, so other markets' marks may have moved after it.
            if any(self.mark_at(it) != self.markets[it["market"]]["mark"] for it in paid.values()):
                for m in self.passed.keys() - {m for m, _ in paid}:
                    move = self.markets[m]["mark"] - self.markets[m]["marks"][-1][1]
                    income += max(0, fund.stakes[m][0] * move * TICK)
            for m, marks in self.passed.items():  # Its positions may gain between a block's marks.
                lots = abs(fund.stakes[m][0]) + sum(
                    it["lots"] for it in others if it["market"] == m
                )
                income += (
                    lots
                    * (max(it["mark"] for it in marks) - min(it["mark"] for it in marks))
                    * TICK
                    if marks
                    else 0
                )
            rule(
                "P50 deleveraging takes only what the fund lacks",
                self.equity(fund) <= income + self.held_back,
                self.block,
                self.equity(fund),
                income,
                self.held_back,
            )
        for m in {m for m, _ in paid}:
            prices = [it["price"] for it in paid.values() if it["market"] == m]
            between = [
                it
                for it in others
                if it["market"] == m
                and min(n for k, n in paid if k == m)
                < it["trade"]
                < max(n for k, n in paid if k == m)
            ]
            rule(
                "P50 a market's payers share by lots",
                between or max(prices) - min(prices) <= 1,
                self.block,
                m,
                prices,
            )
        # What the fund gains in taking over a pool with a doubted position may be held back, until that mark is fresh.
        self.held_back += sum(
            max(0, gain(it))
            for it in others
            if it["kind"] == "takeover"
            and any(
                n != self.fund and self.has_doubt(self.holders[n])
                for n, _ in self.sides[it["market"], it["trade"]]
            )
        )
        self.held_back *= any(map(self.may_be_doubted, self.markets))

    def is_fresh(self, m):
        """Surely so. A price that is not the mark may be a jump."""
        it = self.markets[m]
        return (
            it["status"] == "open"
            and it["vote"] == it["mark"]
            and self.now
            and it["voted"]
            and 0 <= self.now - it["voted"] < 4500
        )

    def is_stale(self, m, time):
        return not time or not self.markets[m]["voted"] or time - self.markets[m]["voted"] > 5000

    def may_jump(self, m):
        """Its price is not the mark, and is over a quarter from that or from one of the two seconds before it went wild."""
        it = self.markets[m]
        return (
            it["vote"] not in (None, it["mark"])
            and it["status"] != "settled"
            and any(
                abs(it["vote"] - mark) > mark // 4
                for at, mark in [(None, it["mark"]), *it["marks"]]
                if not at or at >= it["voted"] - 2000
            )
        )

    def may_be_doubted(self, m):
        return (
            self.markets[m]["status"] == "halted" or self.is_stale(m, self.now) or self.may_jump(m)
        )

    def has_doubt(self, holder):
        return any(self.may_be_doubted(m) for m, it in holder.stakes.items() if it[0])

    def is_rich(self, holder):
        """Its one pool is worth more than all its positions and orders."""
        lots = [(m, abs(it[0])) for m, it in holder.stakes.items()] + [
            (it["market"], it["lots"]) for it in holder.orders.values() if is_quote(it)
        ]
        return any(self.holders[n] is holder for n in self.R["setup"]["cross"]) and self.equity(
            holder
        ) > sum(each * self.markets[m]["mark"] * TICK for m, each in lots)

    def is_passed_over(self, holder, order, price):
        """On a stale mark, if it would not shrink a position or may lack the margin; or if it may wait for a jump, and the taker then traded near the mark."""
        sign, market = 1 if order["side"] == "buy" else -1, self.markets[order["market"]]
        # A shrinking fill that costs nothing against the mark is within any cushion.
        costs = (
            sign * (order["price"] - market["mark"]) * M
            + order["price"] * market["terms"]["maker_fee"]
            > 0
        )
        if self.is_stale(order["market"], self.time) and (
            holder.stakes[order["market"]][0] * sign >= 0 or costs and not self.is_rich(holder)
        ):
            return True
        is_near = any(
            sign * (mark - price) <= mark // 100
            for mark in (market["mark"], market["vote"] or market["mark"])
        )
        return is_near and any(
            it[0] and m != order["market"] and self.may_jump(m) for m, it in holder.stakes.items()
        )

    def is_reached(self, order, mark):
        kind, level = tag(order["trigger"])
        return not level or (
            mark >= level if (kind == "stop") == (order["side"] == "buy") else mark <= level
        )

    def unpaid(self, m, stake, index=None):
        return stake[0] * (stake[2] - (self.markets[m]["index"] if index is None else index)) // M

    def equity(self, holder):
        return holder.collateral + sum(
            it[0] * self.markets[m]["mark"] * TICK - it[1] + self.unpaid(m, it)
            for m, it in holder.stakes.items()
            if it[0]
        )

    def slow_block(self, events):
        receipts = sorted(
            ((it["call"], n, it) for n, kind, it in events if kind == "receipt"),
            key=lambda it: it[0],
        )
        self.boundary_times[self.block // 20], self.chain_at_boundary = self.now, self.chain
        rule(
            "B5 B8 P75 calls settle once, in log order",
            [it[0] for it in receipts] == self.queue[: len(receipts)]
            and self.counts.get(self.block, len(receipts)) == len(receipts),
            self.block,
        )
        del self.queue[: len(receipts)]
        self.at_head = (
            self.at_head + 1
            if self.queue and not receipts and self.calls[self.queue[0]]["block"] < self.block - 20
            else 0
        )
        if not any(
            start - 1 <= self.arrivals.get(self.block, start) <= end + 8
            for _, start, end in self.R["faults"]
        ):
            rule("P78 the head call settles within three boundaries", self.at_head < 3, self.block)
        told, gifts, grants, paid = (collections.Counter() for _ in range(4))
        for number, n, it in receipts:
            call, failure = (
                self.calls.setdefault(number, dict(block=0, escrow=0, expiries=[], sender=n)),
                it["outcome"].get("Err"),
            )
            call.update(receipt=it, settled=self.block)
            rule(
                "P76 a receipt names its boundaries",
                it["settled"] == self.block // 20 == it["read"] + 1
                and call["block"] <= it["read"] * 20 + 1,
                it,
            )
            rule(
                "P81 the fee follows the gas",
                it["fee"]
                in [
                    ceil(price * (it["gas"] + 9 * it["late_gas"]), 100)
                    for price in call.get("prices", [1])
                ]
                and call["sender"] == n,
                it,
            )
            if call.get("on_credit"):
                customer = self.customer(n)
                self.unpaid_gas[customer] += it["fee"]
                if (n, "transfer", dict(amount=-self.unpaid_gas[customer], reason="gas")) in events:
                    self.holders[n].escrow -= self.unpaid_gas.pop(customer)
            else:
                self.holders[n].escrow -= it["fee"]
            expiries, read_at = (
                [at for _, at in call["expiries"]],
                self.boundary_times.get(it["read"]),
            )
            if self.now:
                rule(
                    "P82 exactly the expired calls are kept from running",
                    (failure == "expired") == (min(expiries, default=2**63) < self.now)
                    or failure == "paused",
                    it,
                    call["expiries"],
                    self.now,
                )
            if (
                failure == "paused"
                or read_at
                and any(block <= it["read"] * 20 and at < read_at for block, at in call["expiries"])
            ):
                rule("P82 such a call pays 2,000 gas", it["gas"] == 2000, it)
            rule(
                "B3 P73 a revert leaves nothing",
                not failure or not it["fills"] and not it["events"],
                it,
            )
            told.update((holder, fill["market"], fill["trade"]) for holder, fill in it["fills"])
            grants[n] += 0 if failure else call.get("spend", 2**90) + 0.5
            if not failure and "input" in call:
                self.outcome(n, call, it, paid)
            if not failure and "link" in call:
                self.link(n, self.R["links"][call["link"] - 1], it, gifts)
        self.schedule(events, {number: it for number, _, it in receipts})
        self.boundary_marks = {m: it["mark"] for m, it in self.markets.items()}
        vault = self.R["setup"]["programs"]["vault"]
        for price in self.priced * (
            not any(holder == vault and kind == "filled" for holder, kind, _ in events)
        ):
            worth = self.equities[vault, self.block][0] / sum(self.shares.values())
            rule(
                "P96 P100 a deposit buys shares at their worth",
                abs(price / worth - 1) < 1e-5,
                self.block,
                price,
                worth,
            )
        self.priced = []
        for n in self.R["setup"].get("cross", ()):
            if not any(
                holder == n and "input" not in self.calls[number] for number, holder, _ in receipts
            ) and not any(
                it["program"] == self.R["setup"]["programs"]["lender"] and "Ok" in it["outcome"]
                for _, _, it in receipts
            ):
                got = sum(
                    it["amount"]
                    for holder, kind, it in events
                    if holder == n
                    and kind == "transfer"
                    and it["reason"] == {"program": self.R["setup"]["programs"]["vault"]}
                )
                rule(
                    "B11 P102 the vault pays and takes what its receipts say",
                    got == paid[n],
                    self.block,
                    n,
                    got,
                    paid[n],
                )
        takers = collections.Counter(
            (n, it["market"], it["trade"])
            for n, kind, it in events
            if kind == "filled" and it["kind"] != "maker"
        )
        if any(
            it["program"] == self.programs["twap"] and "Ok" in it["outcome"]
            for _, n, it in receipts
            if n == it["program"]
        ):
            # A wake-up's receipt leaves out the fills under others' lasting grants.
            told.update(
                (n, it["market"], it["trade"])
                for n, kind, it in events
                if kind == "filled"
                and it["kind"] == "taker"
                and n not in self.programs.values()
                and (n, it["market"], it["trade"]) not in told
            )
        for _, n, it in receipts:
            if it["program"] == self.programs["twap"]:
                rule(
                    "P246 a receipt shows no other user's fills",
                    all(k == n for k, _ in it["fills"]),
                    self.block,
                    it,
                )
        rule(
            "B3 B11 P73 a slow block's fills are its commits'",
            takers == told,
            self.block,
            takers,
            told,
        )
        for n, kind, it in events:
            if kind == "transfer" and it["reason"] == {"program": self.programs["probe"]}:
                gifts[n] -= it["amount"]
            if (
                kind == "transfer"
                and tag(it["reason"])[0] == "program"
                and it["amount"] < 0
                and n not in self.R["setup"]["programs"].values()
            ):
                grants[n] += it["amount"]
                rule(
                    "B3 P83 only a commit takes money, within its grant",
                    grants[n] > 0,
                    self.block,
                    n,
                    it,
                )
        rule(
            "B3 P73 a call's payments and its writes commit together",
            not any(gifts.values()),
            self.block,
            gifts,
        )

    def link(self, n, link, receipt, gifts):
        """A committed call of the probe. Each stores its number, and tells what it has read."""
        output, at, seen, name = receipt["outcome"]["Ok"], 4, [], struct.pack("<Q", link["number"])
        while at < len(output):
            size = struct.unpack_from("<I", output, at + 4)[0]
            seen.append(output[at + 8 : (at := at + 8 + size)])
        _, context, last, at_boundary, _, market, code = seen[:7]
        boundary, time, program, sender = struct.unpack_from("<QQII", context, 16)
        self.clock = self.clock or time - 1000 * boundary
        rule(
            "P75 P245 a receipt is that of its call",
            receipt["events"] == [[program, name]]
            and sender == n == link["sender"]
            and boundary == receipt["read"],
            self.block,
            link,
            receipt,
        )
        rule(
            "P29 the programs' clock gains 100 ms a block",
            time == self.clock + 1000 * boundary,
            self.block,
            time,
        )
        rule(
            "B5 B8 P75 a call reads what the commit before it in the log wrote",
            last == self.chain,
            self.block,
            link,
            last,
            self.chain,
        )
        rule(
            "B4 P76 a call reads its boundary's storage",
            at_boundary == self.chain_at_boundary,
            self.block,
            link,
        )
        mark, bids = struct.unpack_from("<8xI10xH", market)
        levels = [(price, lots) for lots, price in struct.iter_unpack("<QI4x", market[24:])]
        rule(
            "B4 B6 P76 a call reads its boundary's book",
            (mark, [levels[:bids], levels[bids:]])
            == (self.boundary_marks[0], [side[:8] for side in self.books[0, self.block - 20]]),
            self.block,
            link,
            mark,
            levels,
            self.books[0, self.block - 20],
        )
        rule(
            "P92 P244 a call runs on the code of its place",
            link.get("migrates")
            or struct.unpack_from("<32s52xI", code) == (self.code_hash, self.upgrades),
            self.block,
            link,
        )
        self.chain = name
        if "pay" in link:
            gifts[n] -= link["pay"][1]
            gifts[link["pay"][0]] += link["pay"][1]
        if "wake" in link:
            name, at, number = link["wake"]
            self.wake_ups.pop(name, None)
            self.wake_ups |= {name: (max(at, time), number)} if number else {}

    def schedule(self, events, receipts):
        """What ends a slow block: an upgrade's outcome, and the wake-ups and the upgrade that join the queue."""
        block, probe, upgrade, clock = (
            self.block,
            self.programs["probe"],
            self.upgrade,
            (self.clock or 0) + self.block // 2 * 100,
        )
        changes, true = (
            [it["change"] for n, kind, it in events if kind == "program_changed" and n == probe],
            [],
        )
        if upgrade and upgrade.get("call") in receipts:
            is_done, self.upgrade = "Ok" in receipts[upgrade["call"]]["outcome"], None
            true = [{"upgraded": upgrade["hash"]} if is_done else "called_off"]
            self.code_hash, self.upgrades = (
                upgrade["hash"] if is_done else self.code_hash,
                self.upgrades + is_done,
            )
        due = sorted(
            (at, name, number) for name, (at, number) in self.wake_ups.items() if at <= clock
        )
        if self.upgrade and "call" in upgrade:
            due = []
        queued = sorted((it["call"], n, it["ahead"]) for n, kind, it in events if kind == "queued")
        # The queue's wake-ups may have 20 million of late gas. The probe's have 900,000, and others at most a million.
        senders = [self.calls[it]["sender"] for it in self.queue] + [n for _, n, _ in queued]
        late = sum(900_000 if n == probe else M for n in senders if n in self.programs.values())
        count = sum(n == probe for _, n, _ in queued)
        if late + M > 20 * M:
            due = due[:count]
        rule(
            "P245 a wake-up is queued once, when it is due",
            count == len(due) and 900_000 * senders.count(probe) <= 20 * M,
            block,
            queued,
            due,
        )
        [self.wake_ups.pop(name) for _, name, _ in due]
        for number, n, ahead in queued:
            CHECKED["wake-ups"] += 1
            self.enqueue(
                number,
                ahead,
                dict(
                    sender=n,
                    **(dict(escrow=90_000, link=due.pop(0)[2]) if n == probe and due else {}),
                ),
            )
        if self.upgrade and "call" not in upgrade and not self.count_down(upgrade):
            true = [
                {
                    "queued": (
                        number := changes[0].get("queued", 0)
                        if changes and changes != ["called_off"]
                        else 0
                    )
                }
            ]
            upgrade.update(call=number, block=block)
            self.enqueue(number, len(self.queue), upgrade)
        rule(
            "P243 P244 an upgrade is queued after its delay, and ends with its call",
            changes == true,
            block,
            changes,
            true,
        )

    def count_down(self, upgrade):
        """Gives what is left of a delay. It waits for restricted users, unless the operator has waived that."""
        now, is_waived = self.block // 2 * 100, upgrade.get("is_waived")
        has_restricted = any(map(self.status, self.users))
        if has_restricted:
            CHECKED["delays that were waived" if is_waived else "delays that waited"] += 1
        if is_waived or not has_restricted:
            upgrade["left"] = max(0, upgrade["left"] - (now - upgrade["counted_to"]))
        upgrade["counted_to"] = now
        return upgrade["left"]

    def gas_prices(self, n):
        """The prices that a new call can have. The limits of wake-ups and upgrades are only bounded."""

        def price(weight, late):
            calls = [dict(weight=weight, late=late) | self.calls[it] for it in self.queue]
            own = [it for it in calls if self.customer(it["sender"]) == self.customer(n)]
            t = max(
                sum(it["weight"] for it in own) // 10**9, sum(it["late"] for it in own) // 10**8
            )
            return 1 + t * t + sum(it["weight"] for it in calls) // 10**10

        return range(price(0, 0), price(100 * M, 2 * M) + 1)

    def enqueue(self, number, ahead, call):
        rule(
            "B5 B8 P75 calls are numbered in log order",
            ahead == len(self.queue)
            and (number == self.last_call + 1 or number > self.last_call + JUMP),
            self.block,
            number,
            ahead,
        )
        self.queue.append(number)
        self.last_call, self.calls[number] = (
            number,
            dict(block=self.block, escrow=0, expiries=[]) | call,
        )

    def outcome(self, n, call, receipt, paid):
        vault = self.R["setup"]["programs"]["vault"]
        if receipt["program"] == vault and call["input"][0] in (0, 1):
            shares, amount = (
                int.from_bytes(receipt["outcome"]["Ok"][at : at + 16], "little", signed=True)
                for at in (0, 16)
            )
            paid[n] += amount if call["input"][0] else -amount
            asked = int.from_bytes(call["input"][1:17], "little")
            rule(
                "P102 a deposit or redemption is for all that was asked",
                asked == (shares if call["input"][0] else amount),
                self.block,
                n,
                asked,
                shares,
                amount,
            )
            self.shares[n] += -shares if call["input"][0] else shares
            rule("P102 nobody redeems more than they hold", self.shares[n] >= 0, self.block, n)
            if call["input"][0]:
                rule(
                    "P98 a deposit locks its owner's shares",
                    self.block - self.deposited.get(n, self.block) >= 40
                    or sum(map(bool, self.shares.values())) < 2,
                    self.block,
                    n,
                    self.deposited[n],
                )
            else:
                self.deposited[n] = (
                    self.block if sum(map(bool, self.shares.values())) > 1 else -99
                )  # A sole holder has no lock-up.
                self.priced.append(amount / shares)
        if receipt["program"] == self.R["setup"]["programs"]["lender"] and call["input"][0] in (
            0,
            1,
        ):
            shares, amount = (
                int.from_bytes(receipt["outcome"]["Ok"][at : at + 16], "little", signed=True)
                for at in (0, 16)
            )
            if amount >= M:
                rule(
                    "P106 a supplier's share loses no value",
                    amount / shares >= self.share_price * (1 - 3e-6),
                    self.block,
                    n,
                    amount / shares,
                    self.share_price,
                )
                self.share_price = amount / shares

    def update(self, n, update):
        """Replays an update, but for what its held orders do in their turns. Gives its operations, as far as they are known."""
        holder, answer, groups = self.holders[n], update["head"]["answer"], [[None]]
        if not answer:
            rule(
                "P120 an event without a request is an update by itself",
                len(update["events"]) == 1,
                self.block,
                n,
            )
            return self.event(n, holder, *tag(update["events"][0]), ("", None), False) or []
        for event in update["events"]:
            groups[-1].append(event) if tag(event)[0] in CONSEQUENCES else groups.append([event])
        self.key = key = n, answer["id"]["session"], answer["id"]["seq"]
        sent, body, results, ops = (
            self.sent.get(key),
            self.bodies.get(key),
            [tag(it[0]) for it in groups[1:]],
            [],
        )
        expires = sent["expires"] if sent else body and body["body"]["expiresAfter"]
        self.expires_in_block = bool(expires and self.now and expires < self.now)
        if (sent or body) and self.time:
            expired = {
                kind == "rejected" and it["reason"] == "expired" and id(result) not in self.in_turns
                for (result, *_), (kind, it) in zip(groups[1:], results)
            }
            self.judge_expiry(key, expires)
            rule(
                "P26 P112 exactly the expired requests do nothing",
                expired == {bool(expires and self.time > expires)}
                or expired == {True}
                and sent
                and self.is_overtaken(sent),
                key,
                expires,
                self.time,
            )
        if sent:
            ops = list(map(tag, sent["ops"]))
            rule(
                "P120 each operation has one result",
                len(results)
                == len(ops) + sum(it["changes"] for kind, it in results if kind == "quoted"),
                key,
            )
            self.last_run[key[:2]] = sent
            lease = self.leases.get(key[:2])
            if lease and lease["ends"] is None and self.has_quoted(lease, ops, results):
                lease["ends"] = 0
        elif body:
            ops = self.operations(body["body"]["action"], results)
            if body["body"]["action"]["type"] == "order":
                self.judge_oids(key, results)
        elif update["events"] == ["done"]:
            self.farewell(n)
        for event in groups[0][1:]:
            self.event(n, holder, *tag(event), ("", None), True)
        left, changes, op, is_whole = iter(ops), 0, None, False
        for result, *events in groups[1:]:
            kind, it = tag(result)
            op, changes = (
                (op, changes - 1)
                if changes
                else (next(left, ("", None)), it["changes"] if kind == "quoted" else 0)
            )
            is_whole = kind == "quoted" or kind != "rejected" and op[0] == "quote" and is_whole
            if op[0] in ("cancel", "cancel_all"):
                rule(
                    "P40 P226 cancels always work",
                    kind != "rejected" or it["reason"] == "expired",
                    self.block,
                    n,
                    it,
                )
            if kind == "rejected":
                self.rejection(n, op, it["reason"])
            drawn, self.has_turn = len(self.ids), id(result) in self.held_results
            self.event(n, holder, kind, it, op, True)
            if order := kind in ("placed", "replaced") and holder.orders.get(
                it.get("order", it)["client_id"]
            ):
                if kind == "replaced":
                    rule(
                        "P35 FilledSoFar follows a replace",
                        any(
                            "filled_so_far" in it and not it["filled_so_far"]["removed"]
                            for it in events
                        )
                        == bool(order["filled"]),
                        self.block,
                        n,
                        order,
                    )
                    rule(
                        "P35 FilledSoFar comes before newer fills",
                        not order["filled"]
                        or "filled_so_far" in (events or [""])[0]
                        or not any("filled" in it for it in events),
                        self.block,
                        n,
                        events[:3],
                    )
                if len(self.ids) > drawn:
                    # An order that supersedes another is a modify, which follows no entry.
                    is_new = kind == "placed" and not any(
                        name == "removed" and each["reason"] == "superseded"
                        for name, each in map(tag, events)
                    )
                    events = self.arrive(n, order, (*op,), is_new, events, result is groups[-1][0])
            for event in events:
                self.event(n, holder, *tag(event), op, True)
            if kind == "queued" and self.calls[it["call"]].get("on_credit"):
                others = [
                    each
                    for each in map(self.calls.get, self.queue[:-1])
                    if each.get("on_credit") and self.customer(each["sender"]) == self.customer(n)
                ]
                rule(
                    "P81 gas on credit is for one call that spends nothing",
                    not others
                    and not op[1]["grant"]["spend"]
                    and self.unpaid_gas[self.customer(n)] < 5 * M,
                    self.block,
                    n,
                    it,
                )
            if op[0] == "cancel_all" and kind != "rejected":
                for each in holder.orders.values():
                    if op[1]["market"] in (None, each["market"]) and rule(
                        "P41 a cancel-all leaves no order",
                        each.get("held") and not rests(each),
                        self.block,
                        n,
                    ):
                        each.update(
                            dead=("P41 a cancel-all leaves no order", self.block), is_gone=True
                        )
                for k, each, _, _ in self.turns:
                    is_declined_later = k == n and each["order_id"] is None
                    if is_declined_later and op[1]["market"] in (None, each["market"]):
                        each["is_gone"] = True
            if is_whole and not changes:
                quotes = sorted(
                    (it["side"], it["price"], it["lots"])
                    for it in holder.orders.values()
                    if it["market"] == op[1]["market"]
                    and is_quote(it)
                    and (
                        it["tif"] == "post_only" or rests(it) and not op[1]["bids"] + op[1]["asks"]
                    )
                    and not (
                        (n, it["client_id"]) in self.leaving
                        and it["order_id"] <= self.quoted_after
                        and it.get("may_be_pulled")
                        or "dead" in it
                    )
                )
                true = sorted(
                    (side, it["price"], it["lots"])
                    for side, name in (("buy", "bids"), ("sell", "asks"))
                    for it in op[1][name]
                )
                rule(
                    "P219 a mass quote leaves its ladder",
                    quotes == true,
                    self.block,
                    n,
                    quotes,
                    true,
                )
        return ops

    def has_quoted(self, lease, ops, results):
        """Whether a request makes an ended lease pull again. Under rules 6 a rejected quote did too."""
        is_resting_quote = lambda it: rests(it["order"]) and not it["order"]["reduce_only"]
        if self.rules < 7:
            return any(
                kind == "quote" or kind == "place" and is_resting_quote(it) for kind, it in ops
            )
        return any(
            kind == "placed"
            and is_resting_quote(it)
            and not (it["extras"] or {}).get("trigger")
            and it["order"]["market"] in (lease["markets"] or [it["order"]["market"]])
            for kind, it in results
        )

    def judge_expiry(self, key, expires):
        """A held order must last until its block closes."""
        for update in self.turns_of[key] if self.now else ():
            events = list(map(tag, update["events"]))
            reasons = [it["reason"] for kind, it in events if kind == "rejected"]
            is_rejected = "expired" in (turn_of(update)["rejected"], *reasons)
            if expires and expires < self.now:
                is_right = all(kind != "filled" for kind, _ in events)
                CHECKED["held orders that expired"] += is_rejected
            else:
                is_right = not is_rejected
            rule("P26 a held order trades only before its expiry", is_right, self.block, key)

    def judge_oids(self, key, results):
        """Notes the ids that the venue has chosen for a wallet's orders."""
        for oid in [it["order"]["client_id"] for kind, it in results if kind == "placed"]:
            is_new = self.oids.setdefault(oid, key) == key
            if self.rules >= 7:
                rule("P131 no oid is given twice", is_new and oid < 2**53, self.block, key, oid)

    def operations(self, action, results):
        """As much of a wallet's action as the ledger needs."""
        if action["type"] == "scheduleCancel":
            return [("set_dead_man", dict(at=action["time"]))]
        if action["type"] == "kestrelCall":
            return [
                (
                    "call",
                    dict(
                        target={"program": action["program"]},
                        input=bytes.fromhex(action["input"][2:]),
                        grant=dict(spend=atoms(action["spend"])),
                        gas_limit=action["gasLimit"],
                        late_gas_limit=action["lateGasLimit"],
                    ),
                )
            ]
        if action.get("grouping") == "normalTpsl":
            entry, exit, other = [
                it.get("order", it)["client_id"] for _, it in results[1 : 1 + len(action["orders"])]
            ] + [None] * (3 - len(action["orders"]))
            return [
                (
                    "bracket",
                    dict(
                        market=action["orders"][0]["a"],
                        side="buy" if action["orders"][0]["b"] else "sell",
                        entry=entry,
                        exit=exit,
                        other_exit=other,
                    ),
                )
            ]
        return [("move", None)] * ("destination" in action)

    def arrive(self, n, order, op, is_new, events, is_last):
        """Holds an order if it is a taker. Gives those of its events that do not wait for its turn."""

        def is_its(event):
            if self.rules >= 7:
                return id(event) in self.in_turns
            kind, it = tag(event)
            is_of_the_old_order = (
                kind == "filled_so_far"
                and it["removed"] in (None, "superseded")
                or it.get("reason") == "superseded"
            )
            is_named = it.get("client_id", order["client_id"]) == order["client_id"]
            return not is_of_the_old_order and (is_last or is_named)

        turn = list(filter(is_its, events))
        if order.pop("keeps_turn", False):
            at, first = next(
                (at, it[3]) for at, it in enumerate(self.turns) if it[2] is order["held"]
            )
            rule(
                "P217 a replaced held order fills in the replace's answer",
                not any("filled" in it for it in first),
                self.block,
                n,
                order,
            )
            CHECKED["kept turns that traded"] += any("filled" in it for it in turn)
            order["held"], self.turns[at] = op, (n, order, op, turn)
            return [it for it in events if not is_its(it)]
        order["arrived"] = self.block, len(self.ids)
        order["held"] = (
            op
            if self.markets[order["market"]]["holds"]
            and any("filled" in it for it in turn)
            or self.would_be_held(self.holders[n], order, is_new)
            else None
        )
        if self.rules >= 7:
            rule(
                "P217 exactly the orders that would trade, and their exits, are held",
                self.has_turn == bool(order["held"])
                or self.has_turn == self.would_be_held(self.holders[n], order, is_new, self.unfit),
                self.block,
                n,
                order,
            )
            order["held"] = op if self.has_turn else None
        if (
            self.rules < 7
            and order["held"]
            and order["tif"] == "post_only"
            and not turn
            and not self.would_be_held(self.holders[n], order, is_new, self.unfit)
        ):
            order["held"] = (
                None  # Nothing tells whether a liquidation had already removed the orders that it reaches.
            )
        elif not order["held"] or not rests(order):
            rule(
                "P32 P217 orders that are not held take their places in log order",
                order["order_id"] > self.drawn,
                self.block,
                n,
                order,
                self.drawn,
            )
            may_follow = (
                rests(order)
                and order["reduce_only"]
                and any(k == n and it["order_id"] is None for k, it, _, _ in self.turns)
            )
            self.drawn = self.drawn if may_follow else order["order_id"]
        if not order["held"]:
            order["trigger"] or order["tif"] == "post_only" or self.meet_family(n, order)
            return events
        order["has_expired"] = self.rules >= 7 and self.expires_in_block
        self.turns.append((n, order, op, turn))
        return [it for it in events if not is_its(it)]

    def meet_family(self, n, order):
        """A taker that is not held removes its family's orders at once. Only their own streams tell that."""
        for k in set(self.family(self.R["setup"]["masters"].get(n, n))) - {n}:
            for update in list(self.waiting[k]):
                kind, it = tag(update["events"][0])
                met = (
                    kind in ("removed", "filled_so_far")
                    and not update["head"]["answer"]
                    and self.holders[k].orders.get(it["client_id"])
                )
                if (
                    not met
                    or met.get("held")
                    or "self_trade" not in it.values()
                    or met["market"] != order["market"]
                    or met["side"] == order["side"]
                    or sign_of(order) * (met["price"] - order["price"]) > 0
                ):
                    break
                self.update(k, self.waiting[k].popleft())

    def is_overtaken(self, sent):
        """It has a quote or a renewal, and word of its first connection's end has come before it."""
        has_quote = any(
            kind in ("quote", "cancel_on_disconnect")
            or kind == "place"
            and rests(it["order"])
            and not it["order"]["reduce_only"]
            for kind, it in map(tag, sent["ops"])
        )
        ends = [
            it[3] for it in self.R["hangups"] if it[1] == sent["session"] and it[2] >= sent["seq"]
        ]
        return (
            has_quote
            and ends
            and any(
                n == sent["account"] and self.arrivals.get(block, 2**63) > ends[0]
                for n, block in self.farewells
            )
        )

    def farewell(self, n):
        """A gateway says that a connection has closed. That ends a lease, unless it was renewed on a later one."""
        self.farewells.append((n, self.block))
        for (k, session), lease in self.leases.items():
            closed = [
                it
                for it in self.R["hangups"]
                if it[:2] == (n, session) and it[3] < self.arrivals.get(self.block, 2**63)
            ]
            if k != n or not closed or closed[-1][2] < lease["seq"]:
                continue
            # The word does not name its connection. It is surely the last one's if the one before
            # closed in calm, and then ends the lease unless a request has come on a later one.
            last = self.last_run[n, session]
            is_sure = (
                last["seq"] <= closed[-1][2]
                and (
                    not last["resends"]
                    or last.get("resent", 0) > self.arrivals.get(self.block, 2**63)
                )
                and self.block in self.arrivals
                and all(
                    it[3] < closed[-1][3] - 60
                    or it[3] < closed[-1][3] - 2
                    and self.is_calm(it[3], it[3] + 2)
                    for it in closed[:-1]
                )
            )
            CHECKED["leases that a hang-up surely ended"] += is_sure
            self.pull(n, lease, is_sure and lease["ends"] is not None and not lease["is_unsure"])
            lease.update(dict(ends=None) if is_sure else dict(is_unsure=True))

    def rejection(self, n, op, reason):
        if reason == "account_restricted" and n:
            rule(
                "P226 only a restricted account is told so",
                any(map(self.status, self.family(n))),
                self.block,
                n,
                op,
            )
        elif reason == "not_pending":
            named = tag(op[1]["funds"])[1]
            rule(
                "P232 a pending request can be settled",
                (named["account"], named["reference"]) not in self.withdrawals,
                self.block,
                op,
            )
        elif reason == "reference_in_use" and op[1]:
            first = self.references.get((n, op[1]["reference"]))
            rule(
                "P117 only a used reference is in use",
                first and first["movement"] != op[1],
                self.block,
                n,
                op,
            )

    def step(self, holder, order, status):
        view = (
            status,
            f"M{order['market']}",
            order["lots"] % WHOLE,
            "B" if order["side"] == "buy" else "A",
            order["price"],
            order["tag"],
            order["stated"][0],
            order["stated"][1] % WHOLE,
            bool(order["trigger"]) and not order.get("unfinished"),
        )
        holder.stories[order["client_id"]].append((self.block, view))
        holder.named[order["tag"]].append((self.block, view))
        holder.steps.append((self.block, order["client_id"], view))
        if status == "rejected":
            holder.undone.update(map(id, order["views"]))
        order["views"].append(view)
        if status in ("open", "triggered"):
            holder.views[order["client_id"]] = ("open", *view[1:])
        else:
            holder.views.pop(order["client_id"], None), holder.orders.pop(order["client_id"], None)

    def event(self, n, holder, kind, it, op, is_answer):
        block = self.block
        order = holder.orders.get(it.get("client_id")) if isinstance(it, dict) else None
        if kind in ("cancelled", "removed", "replaced", "triggered", "filled_so_far") and not rule(
            "P32 events are of live orders", order, block, n, kind, it
        ):
            return
        if kind in ("placed", "declined"):
            order = (
                it["order"]
                | (it["extras"] or dict(tag=None, trigger=None))
                | dict(
                    stated=(self.now, it["order"]["lots"]),
                    order_id=it.get("order_id"),
                    filled=0,
                    arrived=(0, 0),
                    views=[],
                )
            )
            is_taken = order["client_id"] in holder.orders
            if kind == "declined":
                if self.rules >= 7:
                    may_be_held = was_held = is_answer and self.has_turn
                else:
                    was_held = it["reason"] in ("cannot_fill", "too_many_matches")
                    may_be_held = (
                        is_answer
                        and it["reason"] in AT_A_TURN
                        and self.would_be_held(holder, order, True)
                    )
                if may_be_held:
                    held = dict(held=op, arrived=(block, len(self.ids)), was_held=was_held)
                    self.turns.append((n, order | held, op, []))
                if (
                    is_taken
                    or order["tag"]
                    and any(other["tag"] == order["tag"] for other in holder.orders.values())
                ):
                    holder.shadowed |= (
                        {order["client_id"], order["tag"]} - {None}
                        if it["reason"] != "duplicate_client_id"
                        else set()
                    )
                else:
                    self.step(
                        holder,
                        order,
                        "iocCancelRejected" if it["reason"] == "cannot_fill" else "rejected",
                    )
                return
            rule(
                "P32 an order is placed as it was sent",
                not is_taken and (op[0] != "place" or op[1]["order"] == it["order"]),
                block,
                n,
                it,
            )
            if n == self.R["setup"]["programs"]["vault"]:
                mark = self.boundary_marks[order["market"]]
                through = (order["price"] - mark) * (1 if order["side"] == "buy" else -1)
                rule(
                    "B4 P76 P95 the vault keeps to the band of its boundary's mark",
                    through <= mark // 20 + 1 or order["reduce_only"],
                    block,
                    order,
                    mark,
                )
            self.may_place(n, holder, order)
            if block & 1 and n not in self.programs.values():
                grant, mark = (
                    holder.grants.get(self.programs["twap"]),
                    self.markets[order["market"]]["mark"],
                )
                left = (
                    sum(
                        each[order["side"]]
                        for each in grant["markets"]
                        if each["market"] == order["market"]
                    )
                    if grant
                    else 0
                )
                rule(
                    "P246 P255 a program trades only within its lasting grant",
                    order["lots"] <= left
                    and not rests(order)
                    and (self.now or 0) <= grant["until"]
                    and sign_of(order) * (order["price"] - mark) <= mark * grant["band"] // M,
                    block,
                    n,
                    order,
                    grant,
                )
            if is_answer:
                market = self.markets[order["market"]]
                rule(
                    "P233 a customer that owes can only reduce",
                    order["reduce_only"] or self.customer(n) not in self.debtors,
                    block,
                    n,
                    it,
                )
                rule(
                    "P61 only an open market takes orders", market["status"] == "open", block, n, it
                )
                if (
                    market["voted"]
                    and self.time
                    and self.time - market["voted"] > 5000
                    and not order["reduce_only"]
                    and not order["trigger"]
                ):

                    def exposure(orders):
                        counted = [
                            each
                            for each in orders
                            if each["market"] == order["market"]
                            and is_quote(each)
                            and "dead" not in each
                        ]
                        return max(
                            abs(
                                holder.stakes[order["market"]][0]
                                + sign
                                * sum(each["lots"] for each in counted if each["side"] == side)
                            )
                            for side, sign in (("buy", 1), ("sell", -1))
                        )

                    staying = [
                        each
                        for each in holder.orders.values()
                        if op[0] != "supersede"
                        or op[1]["name"] not in ({"id": each["client_id"]}, {"tag": each["tag"]})
                    ]
                    rule(
                        "P37 P61 a stale mark takes no new exposure",
                        exposure([order, *staying]) <= exposure(holder.orders.values()),
                        block,
                        n,
                        it,
                    )
            holder.orders[order["client_id"]] = self.last_placed = order
            for name in order["client_id"], order["tag"]:
                holder.placings[name].append((block, self.now))
            self.ids.append(it["order_id"])
            self.step(holder, order, "open")
        elif kind in ("cancelled", "removed"):
            rule("P32 an order ends with what was open", it["lots"] == order["lots"], block, n, it)
            reason = it.get("reason")
            reason = "rejected" if isinstance(reason, dict) else reason
            rule(
                "P34 fill-or-kill fills wholly or not at all",
                order["tif"] != "fill_or_kill" or order["lots"] == order["stated"][1],
                block,
                n,
                order,
            )
            self.is_switch_due |= {n} if reason == "dead_man" else set()
            if order["filled"] and reason not in (None, "unfilled", "cancel_all"):
                rule(
                    "P35 FilledSoFar comes before a removal",
                    order.get("warned") == reason,
                    block,
                    n,
                    it,
                )
            if reason in ("disconnected", "protection"):
                rule("P222 makers' tools pull only quotes", is_quote(order), block, n, order)
                rule(
                    "P220 P221 quotes are pulled only for a cause",
                    order.get("may_be_pulled") if reason == "disconnected" else "dead" in order,
                    block,
                    n,
                    it,
                )
            if reason == "reduce_only" and order["trigger"]:
                rule(
                    "P43 a stop goes only with its own position",
                    order.get("may_go") or order.get("may_be_due"),
                    block,
                    n,
                    order,
                )
            elif reason == "reduce_only":
                rule(
                    "P43 an exit goes only with its position",
                    order.get("may_go") or holder.stakes[order["market"]][0] * sign_of(order) >= 0,
                    block,
                    n,
                    order,
                )
            for bracket in holder.brackets * (reason == "superseded"):
                rename = lambda name: (
                    self.last_placed["client_id"] if name == order["client_id"] else name
                )
                bracket.update(
                    entry=rename(bracket["entry"]), exits=list(map(rename, bracket["exits"]))
                )
            if reason == "bracket" and (bracket := self.bracket_of(holder, order)):
                rule(
                    "P215 exits stay while they protect something",
                    not bracket["open"] and bracket["entry"] not in holder.orders,
                    block,
                    n,
                    order,
                    bracket,
                )
            self.step(
                holder,
                order,
                "iocCancelRejected"
                if reason == "unfilled" and not rests(order) and order["lots"] == order["stated"][1]
                else REMOVED.get(reason, "canceled"),
            )
        elif kind == "filled_so_far":
            rule(
                "P35 FilledSoFar is the sum of an order's fills",
                it["lots"] == order["filled"],
                block,
                n,
                it,
                order,
            )
            order["warned"] = it["removed"]
        elif kind == "quoted":
            self.quoted_after = self.drawn
        elif kind == "frozen":
            holder.frozen_until[it["market"]] = it["until"]
            for each in holder.orders.values():
                if is_quote(each) and each["market"] == it["market"]:
                    each.setdefault("dead", ("P220 protection pulls all quotes", block))
        elif kind == "replaced":
            shrinks = it["price"] == order["price"] and it["lots"] <= order["lots"]
            is_held = shrinks and order.get("held")
            it = it | dict(order_id=self.turn_ids.get((block, it["order_id"]), it["order_id"]))
            keeps_turn = is_held and op[0] in ("replace", "quote")
            stays = shrinks and (not is_held or bool(keeps_turn) and self.rules >= 7)
            order["keeps_turn"] = keeps_turn and not stays
            CHECKED["held orders that shrank under their ids"] += bool(is_held and stays)
            if is_answer:
                self.may_place(n, holder, order, stays)
            order.update({} if stays else dict(may_be_due=False, is_due=False))
            rule(
                "P35 only a reduction keeps its place",
                stays == (it["order_id"] == order["order_id"]),
                block,
                n,
                it,
                order,
            )
            self.ids += [it["order_id"]] * (it["order_id"] != order["order_id"])
            order.update(
                price=it["price"],
                lots=it["lots"],
                order_id=it["order_id"],
                stated=(self.now, order["stated"][1] - order["lots"] + it["lots"]),
            )
            self.step(holder, order, "open")
        elif kind == "triggered":
            market = self.markets[order["market"]]
            mark = market["current"]
            rule(
                "P44 P61 a trigger fires only when reached",
                order["trigger"] and order.get("may_be_due") and market["status"] == "open",
                block,
                n,
                order,
                mark,
            )
            self.may_place(n, holder, order, True)
            if (bracket := self.bracket_of(holder, order)) and not order.get("unfinished"):
                rule(
                    "P215 an exit fires for no more than is open, and ends its entry",
                    order["lots"] <= bracket["open"] and bracket["entry"] not in holder.orders,
                    block,
                    n,
                    order,
                    bracket,
                )
            if market["voted"] and self.now and mark == market["mark"]:
                rule(
                    "P44 P61 no trigger fires on a stale mark",
                    self.now - market["voted"] <= 5000,
                    block,
                    n,
                )
            order.update(
                trigger=None,
                order_id=it["order_id"],
                fired=order["trigger"] and tag(order["trigger"])[0],
                unfinished=False,
                is_due=False,
            )
            self.ids.append(it["order_id"])
            self.step(holder, order, "triggered")
        elif kind == "filled":
            self.fill(n, holder, it, order, op, is_answer)
        elif kind == "transfer":
            reason, detail = tag(it["reason"])
            holder.collateral += it["amount"]
            if it["amount"] < 0 and (
                reason in ("withdrawal", "withdrawal_requested", "transfer", "sub_account")
                and is_answer
                or reason == "program"
            ):
                rule("P225 no money leaves a restricted account", not self.status(n), block, n, it)
                if "withdrawal" in reason:
                    rule(
                        "P232 P234 a withdrawal has the steps in force, and waits for a hold",
                        self.two_step == (reason != "withdrawal") and not self.is_held,
                        block,
                        n,
                        it,
                    )
            if reason in ("withdrawal", "withdrawal_requested") and not is_answer:
                self.net += it["amount"]
                self.debts[n, None] += it["amount"]
                self.collected.append(it)
                rule(
                    "P269 P270 no more is collected than is owed",
                    self.debts[n, None] >= 0,
                    block,
                    n,
                    it,
                )
            if reason == "funding_paid":
                m, stake = detail["market"], holder.stakes[detail["market"]]
                indexes = [self.markets[m]["index"]]
                if m in self.marked and not is_answer:
                    indexes.insert(0, self.marked[m]["funding_index"])
                fits = [index for index in indexes if self.unpaid(m, stake, index) == it["amount"]]
                rule(
                    "P46 P28 a funding payment is what was owed",
                    fits and detail["position"] == stake[0],
                    block,
                    n,
                    it,
                    stake,
                    indexes,
                )
                stake[2] = (fits or indexes)[0]
                holder.paid[m] = [each + it["amount"] for each in holder.paid[m]]
            elif reason == "gas":
                holder.escrow -= it["amount"]
                if is_answer and it["amount"] < 0:
                    call = self.upgrade if op[0] == "manage" else self.calls[self.last_call]
                    if call.get("escrow"):
                        rule(
                            "P81 a second payment is the unpaid gas",
                            -it["amount"] == self.unpaid_gas.pop(self.customer(n), 0),
                            block,
                            n,
                            it,
                        )
                        holder.escrow += it["amount"]
                    else:
                        price, rest = divmod(-it["amount"], call.get("least", -it["amount"]))
                        rule(
                            "P81 the price of gas follows the queue",
                            not rest and price in call.get("prices", [1]),
                            block,
                            n,
                            it,
                            call.get("prices"),
                        )
                        call.update(escrow=-it["amount"], prices=[price], on_credit=False)
        elif kind == "queued" and is_answer:
            call = (
                dict(
                    spend=op[1]["grant"]["spend"],
                    input=op[1]["input"],
                    least=escrow_of(op[1]),
                    weight=op[1]["gas_limit"] + 1000 * (200 + len(op[1]["input"])),
                    late=op[1]["late_gas_limit"],
                    prices=self.gas_prices(n),
                    on_credit=True,
                )
                if op[0] == "call"
                else {}
            )
            if op[0] == "call" and op[1]["target"] == {"program": self.programs["probe"]}:
                call["link"] = struct.unpack_from("<Q", call["input"], 17)[0]
                self.users.add(n)
                rule(
                    "P244 no call is queued behind an upgrade",
                    "call" not in (self.upgrade or ()),
                    block,
                    n,
                )
            rule("P225 P226 a restricted account calls nothing", not self.status(n), block, n)
            self.enqueue(it["call"], it["ahead"], call | dict(sender=n))
        elif kind == "done" and op[0] == "manage" and "announce" in op[1]["action"]:
            new = op[1]["action"]["announce"]
            rule("P243 a program has one upgrade at a time", not self.upgrade, block)
            self.upgrade = dict(
                sender=n,
                hash=hashlib.sha256(new["code"]).digest(),
                link=struct.unpack_from("<Q", new["input"], 17)[0],
                left=UPGRADE_DELAY,
                counted_to=(block // 2 - 1) * 100,
                least=escrow_of(new),
                prices=self.gas_prices(n),
            )
        elif (
            kind == "program_changed"
            and n == it["by"]
            and (change := tag(it["change"]))[0] == "granted"
        ):
            holder.grants[it["program"]] = pickle.loads(pickle.dumps(change[1]))
        elif kind == "program_changed" and it["change"] == "called_off" and is_answer:
            self.upgrade = None
        elif kind == "done" and op[0] == "bracket":
            holder.brackets.append(
                op[1] | dict(exits=[op[1]["exit"], op[1]["other_exit"]], open=0, woke=None)
            )
        elif kind == "done" and op[0] == "cancel_on_disconnect":
            self.leases[self.key[:2]] = op[1] | dict(
                ends=self.time and self.time + op[1]["within"], seq=self.key[2], is_unsure=False
            )
        elif kind == "done" and op[0] == "expire_call":
            self.calls[self.last_call]["expiries"].append((block, op[1]["at"]))
        elif kind == "done" and op[0] == "set_dead_man":
            holder.dead_man = op[1]["at"]
        elif kind == "done" and op[0] == "set_prices":
            for m, price in op[1]:
                market = self.markets[m]
                is_wild = abs(price - market["mark"]) > market["mark"] // 4
                market["votes"].append(price)
                market["marks"] += [(self.time, market["vote"])] * (market["voted"] == self.time)
                market.update(
                    vote=price,
                    voted=self.time,
                    wild=market["wild"] or self.time,
                    tamed=market["tamed"] or not is_wild,
                )
            moved = [
                m
                for m, price in op[1]
                if price != self.markets[m]["current"]
                and price in [each["mark"] for each in self.passed[m][:-1]]
            ]
            for m, price in op[1]:
                self.markets[m].update(
                    dict(current=price)
                    if price in [each["mark"] for each in self.passed[m]]
                    else {}
                )
            self.make_due(moved)
        elif kind == "custody":
            self.net += it["amount"]
            self.custody.append((block, it))
        elif kind == "custody_step":
            step = tag(it["step"])[0]
            self.net += it["amount"] * dict(requested=-1, confirmed=0, voided=1, reversed=0)[step]
            self.owed[it["account"], step, None] -= it["amount"]
            if not is_answer and block - 1 in self.forks:
                rule("P269 the custody feed shows no request or payment twice", False, block, it)
            self.reversal = it if step == "reversed" else None
        elif kind == "unrecovered":
            self.unrecovered = it
        elif kind == "moved" and is_answer:
            first = self.references.get(key := (n, it["movement"]["reference"]))
            rule(
                "P117 money moves once per reference",
                (it == first | dict(repeat=True) if first else not it["repeat"])
                and op[1] in (None, it["movement"]),
                block,
                it,
                first,
            )
            self.references.setdefault(key, it)
            it["repeat"] or self.move(n, it["movement"]["reference"], *tag(it["movement"]["funds"]))
        elif kind == "moved" and block - 1 in self.forks and not n:
            self.move_again(n, it)
        elif kind == "administered":
            what, detail = tag(it)
            if what == "list_market":
                self.markets[len(self.markets)] = dict(
                    mark=detail["mark"],
                    index=0,
                    terms=detail["spec"]["terms"],
                    status="open",
                    vote=None,
                    voted=None,
                    current=detail["mark"],
                    holds=True,
                    votes=collections.deque(maxlen=2000),
                    marks=collections.deque(maxlen=200),
                    wild=None,
                    tamed=False,
                )
            elif what in ("set_status", "settle_market"):
                self.markets[detail["market"]]["status"] = detail.get("status", "settled")
            elif what == "waive_exits":
                if rule("P243 only an announced upgrade's wait is waived", self.upgrade, block):
                    self.upgrade["is_waived"] = True
            elif what == "hold_takers":
                self.markets[detail["market"]]["holds"] = detail["holds"]
            elif what in ("hold_withdrawals", "set_two_step_withdrawals"):
                self.is_held, self.two_step = (
                    detail.get("held", self.is_held),
                    detail.get("on", self.two_step),
                )
            elif (
                what in ("set_account_status", "cancel_orders")
                or what == "pause_program"
                and detail["paused"]
            ):
                self.restrict(
                    detail.get("account") or detail["program"],
                    detail.get("status"),
                    detail.get("market"),
                )
        elif kind == "balance":
            held = [(each["market"], each["lots"], each["cost"]) for each in it["positions"]]
            rule(
                "P54 P161 a daily balance follows from events",
                it["collateral"] == holder.collateral
                and held
                == [(m, *stake[:2]) for m, stake in sorted(holder.stakes.items()) if stake[0]],
                block,
                n,
                it,
            )

    def may_place(self, n, holder, order, keeps_place=False):
        rule(
            "P226 a status forbids its orders",
            self.status(n) < 2 + order["reduce_only"],
            self.block,
            n,
            order,
        )
        if is_quote(order) and rests(order) and not keeps_place and self.time:
            rule(
                "P220 no quote is taken during a freeze",
                self.time >= holder.frozen_until.get(order["market"], 0),
                self.block,
                n,
                order,
            )

    def restrict(self, account, status, market):
        if status:
            self.holders[account].status = STATUSES.index(status)
        for n in self.family(account):
            for call in map(self.calls.get, self.queue):
                call["expiries"] += [(self.block, 0)] * (
                    call["sender"] == n and status in STATUSES[1:]
                )
            for it in self.holders[n].orders.values():
                if (
                    status in (None, "frozen")
                    and market in (None, it["market"])
                    or status == "reduce_only"
                    and is_quote(it)
                ):
                    it.setdefault(
                        "dead", ("P226 the operator's removals count at once", self.block)
                    )
                    it["is_gone"] = it.get("is_gone") or status != "reduce_only"

    def move(self, n, reference, kind, it):
        """A movement has run. Notes what its block must tell of it."""
        block, owed = self.block, self.owed
        if kind in ("transfer", "sub_account_transfer"):
            other, reason = it.get("to") or it["sub_account"], kind.removesuffix("_transfer")
            CHECKED["transfers"] += 1
            rule(
                "P225 no money leaves a restricted account",
                not self.status(n if it["amount"] > 0 else other),
                block,
                n,
                it,
            )
            rule(
                "P228 only a master moves its sub-accounts' money",
                n not in self.R["setup"]["masters"]
                and (kind == "transfer" or other in self.family(n)),
                block,
                n,
                it,
            )
            owed[n, reason, other] -= it["amount"]
            owed[other, reason, n] += it["amount"]
        elif kind == "request_withdrawal":
            self.request_withdrawal(n, reference, it)
            owed[n, "withdrawal_requested", None] -= it["amount"]
            owed[n, "requested", None] += it["amount"]
        elif kind in ("confirm_withdrawal", "void_withdrawal"):
            request = self.withdrawals.pop((it["account"], it["reference"]), None)
            rule(
                "P232 a request is confirmed or voided once",
                request and request["withdrawal"] == it,
                block,
                kind,
                it,
            )
            if kind == "confirm_withdrawal" and block - 1 not in self.forks:
                rule(
                    "P225 P234 nothing is confirmed for a restricted account, or in a hold",
                    not self.status(it["account"]) and not self.is_held,
                    block,
                    it,
                )
            owed[it["account"], "withdrawal_voided", None] += it["amount"] * (
                kind == "void_withdrawal"
            )
            if (n, reference) not in self.carried_over:  # Custody is not told again.
                owed[
                    it["account"], "voided" if kind == "void_withdrawal" else "confirmed", None
                ] += it["amount"]
        elif kind == "reverse_deposit":
            deposit = self.references[0, it]["movement"]["funds"]["deposit"]
            taken = line = self.reversal["amount"] if self.reversal else 0
            if self.rules >= 7:
                rule(
                    "P233 the custody feed has a reversed deposit once, and whole",
                    self.in_the_feed[it] + line == deposit["amount"],
                    block,
                    it,
                    line,
                )
                taken = deposit["amount"] - self.unrecovered - self.recovered[it]
                if it not in self.recovered:
                    is_true = taken in self.sums_taken_back(self.customer(deposit["account"]))
                    rule("P233 reversals tell what they have taken", is_true, block, it, taken)
            self.in_the_feed[it] += line
            self.reversal = None
            customer = self.customer(deposit["account"])
            self.reversed[customer] += deposit["amount"] * (it not in self.recovered)
            self.reported[customer] += taken
            self.recovered[it] += taken
            rule(
                "P233 reversals take no more than their deposit, and tell the rest",
                taken >= 0 and 0 <= deposit["amount"] - self.recovered[it] == self.unrecovered,
                block,
                it,
                taken,
            )
            owed[deposit["account"], "reversed", None] += line

    def sums_taken_back(self, customer):
        """What one reversal can have taken. Others of its block, and the close, take money too."""
        sums = {0}
        for n in self.family(customer):
            for update in self.streams_now.get(("account", n), ()):
                for kind, it in map(tag, update["events"]):
                    if kind == "transfer" and it["reason"] == "deposit_reversed":
                        sums |= {each - it["amount"] for each in sums}
        return sums

    def fill(self, n, holder, it, order, op, is_answer):
        block, m, sign = self.block, it["market"], sign_of(it)
        stake, market = holder.stakes[m], self.markets[m]
        self.fund = n if it["kind"] == "takeover" else self.fund
        if is_answer and it["kind"] == "taker" and order:
            rule(
                "P34 P35 P219 post-only orders and modifies never take",
                order["tif"] != "post_only" and op[0] not in ("modify", "supersede", "quote"),
                block,
                n,
                order,
            )
            rule(
                "P33 a taker trades within its price",
                sign * it["price"] <= sign * order["price"],
                block,
                n,
                it,
            )
            # Only the waterfall's trades can still be ahead of it.
            while (self.next_trade(m) or it["trade"]) < it["trade"]:
                sides = self.sides[m, self.trades[m].popleft()]
                if rule(
                    "P217 takers match in the order of their arrival",
                    all(each["kind"] != "taker" for _, each in sides),
                    block,
                    n,
                    it,
                    sides,
                ):
                    [self.run_to(k, {"filled": each}) for k, each in sides]
            CHECKED["P217 takers match in the order of their arrival"] += 1
            for maker, theirs in self.sides[m, it["trade"]]:
                if maker != n:
                    if met := self.holders[maker].orders.get(theirs["client_id"]):
                        ahead = [
                            other
                            for k, each in self.holders.items()
                            for other in each.orders.values()
                            if other["market"] == m
                            and other["side"] != it["side"]
                            and (sign * other["price"], other["order_id"])
                            < (sign * met["price"], met["order_id"])
                            and in_book(other)
                            and (k, other["client_id"]) not in self.leaving
                            and not self.is_passed_over(each, other, it["price"])
                        ]
                        rule(
                            "P33 price comes before time",
                            not ahead and not met.get("held"),
                            block,
                            met,
                            ahead[:1],
                        )
                    rule(
                        "P217 a cancel beats every held taker of its block",
                        self.run_to(maker, {"filled": theirs}),
                        block,
                        n,
                        it,
                    )
            if market["voted"] and self.time and self.time - market["voted"] > 5000:
                rule(
                    "P61 a stale mark allows only shrinking trades",
                    it["lots"] <= -sign * stake[0],
                    block,
                    n,
                    it,
                )
        self.replayed.add((n, m, it["trade"]))
        others = [k for k, each in self.sides[m, it["trade"]] if k != n and each["kind"] == "maker"]
        rule(
            "P228 a family never trades with itself",
            not any(k in self.family(n) or n in self.family(k) for k in others),
            block,
            n,
            it,
        )
        if it["kind"] in ("liquidated", "taken_over"):
            mark = self.mark_at(it)
            if n in self.R["setup"]["cross"] and n not in self.liquidated:
                self.liquidated[n] = lacks = [
                    self.lack(holder, marks, is_funded)
                    for marks in self.moments + [{}]
                    for is_funded in ([False] if marks else [False, True])
                    if marks.get(m, self.marked.get(m, market)["mark"]) == mark
                ]
                rule(
                    "P48 only a failing pool is liquidated",
                    max(lacks, default=0) > 0,
                    block,
                    n,
                    lacks,
                )
            rule(
                "P49 a liquidation costs at most 5%",
                sign * (it["price"] - mark) <= mark // 20,
                block,
                n,
                it,
                mark,
            )
            # A bankrupt pool goes to the fund whole and at the marks, if one of those is fresh.
            whole = [
                each["market"]
                for sides in self.sides.values()
                for k, each in sides
                if k == n and each["kind"] == "taken_over"
            ] * (it["kind"] == "taken_over" and it["price"] == mark)
            rule(
                "P48 P61 no position is closed on a stale mark",
                any(map(self.is_priced, [m, *whole])),
                block,
                n,
                it,
            )
        if it["kind"] == "deleveraged":
            # The fund sends no requests, so only its payers' streams show when in a block this was.
            rule("P50 P61 deleveraging needs a fresh mark", self.is_priced(m), block, n, it)
        closed = min(it["lots"], abs(stake[0])) if stake[0] * sign < 0 else 0
        index = (
            self.marked[m]["funding_index"]
            if m in self.marked and it["trade"] > self.marked[m]["last_trade"]
            else market["index"]
        )
        rule(
            "P46 a fill leaves no funding unpaid",
            not self.unpaid(m, stake, index),
            block,
            n,
            it,
            stake,
            index,
        )
        if closed and closed == abs(stake[0]):
            self.end_position(holder, m, it["side"])
        holder.paid[m][1:] = holder.paid[m][1] * (stake[0] * (stake[0] + sign * it["lots"]) > 0), 0
        stake[:] = (
            stake[0] + sign * it["lots"],
            stake[1] + sign * it["lots"] * it["price"] * TICK + it["realised"],
            index,
        )
        holder.collateral += it["realised"] - it["fee"]
        for bracket in holder.brackets:
            if bracket["market"] == m:
                self.count_in(bracket, n, it, stake[0])
        if (
            block & 1
            and it["kind"] == "taker"
            and (grant := holder.grants.get(self.programs["twap"]))
        ):
            for each in grant["markets"]:
                each[it["side"]] -= it["lots"] * (each["market"] == m)
        CHECKED[f"fills of kind {it['kind']}"] += 1
        if it["client_id"] is not None and rule(
            "P32 events are of live orders",
            order and (not order["trigger"] or order.get("unfinished")),
            block,
            n,
            it,
        ):
            rule(
                "P33 trades are at the resting price",
                it["kind"] != "maker" or it["price"] == order["price"],
                block,
                n,
                it,
            )
            marks = [
                market["mark"],
                self.marked.get(m, market)["mark"],
                *list(market["votes"])[-20:],
            ]
            rule(
                "P36 nothing trades beyond the band",
                any(sign * (it["price"] - mark) <= mark * 2 // 5 for mark in marks),
                block,
                n,
                it,
            )
            rule(
                "P34 a reduce-only order opens nothing",
                not order["reduce_only"] or closed == it["lots"],
                block,
                n,
                it,
            )
            rule(
                "P32 a fill names its order",
                (it["order_id"], it["tag"], it["side"])
                == (order["order_id"], order["tag"], order["side"]),
                block,
                n,
                it,
                order,
            )
            if "dead" in order and (
                order["dead"][1] < block
                or any(each["kind"] == "taker" for _, each in self.sides[m, it["trade"]])
            ):
                rule(order["dead"][0], False, block, n, it)
            order["lots"] -= it["lots"]
            order["filled"] += it["lots"]
            rule(
                "P32 an order ends with what was open",
                order["lots"] == it["lots_left"],
                block,
                n,
                it,
            )
            self.step(holder, order, "open" if order["lots"] else "filled")

    def is_priced(self, m):
        """Whether a position can be closed on this market's mark, at this point of the block."""
        market, now = self.markets[m], self.now if self.phase == "close" else self.time
        is_stale = market["voted"] and now - market["voted"] > 5000
        return market["status"] != "halted" and not is_stale

    def lack(self, holder, marks, is_funded):
        """How far an account is below the margin at which it is liquidated, at these marks or else at the block's last."""
        lack = -holder.collateral
        for m, stake in holder.stakes.items():
            market = self.markets[m]
            value = stake[0] * marks.get(m, self.marked.get(m, market)["mark"]) * TICK
            lack += (
                ceil(
                    abs(value) * market["terms"]["maintenance" if self.block & 1 else "backstop"], M
                )
                - value
                + stake[1]
            )
            lack -= self.unpaid(
                m,
                stake,
                self.marked[m]["funding_index"] if is_funded and m in self.marked else None,
            )
        return lack

    def end_position(self, holder, m, side):
        entries = [
            it
            for n, it, _, _ in self.turns
            if self.holders[n] is holder
            and it["market"] == m
            and not it["reduce_only"]
            and it["side"] != side
        ]
        for exit in [
            it
            for it in holder.orders.values()
            if it["market"] == m and it["reduce_only"] and it["side"] == side
        ]:
            ahead = [
                it
                for it in entries
                if it["arrived"] < exit["arrived"] and (exit.get("held") or exit["trigger"])
            ]
            if any(
                holder.orders.get(it["client_id"]) is it and not it.get("is_gone") for it in ahead
            ):
                continue
            exit["may_go"] = True  # An entry that was rejected may have been held until then.
            if not any(it["order_id"] is None for it in ahead) and not (
                exit["trigger"]
                and (bracket := self.bracket_of(holder, exit))
                and bracket["entry"] in holder.orders
            ):
                holder.doomed.append(exit)

    def count_in(self, bracket, n, fill, position):
        if fill["client_id"] == bracket["entry"]:
            bracket.update(
                open=bracket["open"] + fill["lots"],
                woke=bracket["woke"] if bracket["open"] else (self.block, self.phase),
            )
        elif fill["client_id"] is not None and fill["client_id"] in bracket["exits"]:
            rule(
                "P215 exits close only what their entry opened",
                fill["lots"] <= bracket["open"],
                self.block,
                n,
                dict(bracket),
                fill,
            )
            bracket["open"] = max(0, bracket["open"] - fill["lots"])
        bracket["open"] = min(bracket["open"], max(0, position * sign_of(bracket)))

    def reply(self, asked):
        (what, about), got = tag(asked["query"]), tag(asked["result"]["Ok"][1])[1]
        if what == "account":
            holder, stakes = self.holders[about], got["positions"]
            apart = [
                it["isolated"] + it["unrealised"] + it["funding"]
                for it in stakes
                if it["isolated"] is not None
            ]
            told = (
                got["collateral"] + sum(it["isolated"] or 0 for it in stakes),
                got["equity"] + sum(apart),
                got["open_orders"],
                [(it["market"], it["lots"], it["cost"]) for it in stakes if it["lots"]],
            )
            true = (
                holder.collateral,
                self.equity(holder),
                len(holder.orders),
                [(m, *it[:2]) for m, it in sorted(holder.stakes.items()) if it[0]],
            )
            rule(
                "P54 P121 an account is exact for its block",
                told == true,
                self.block,
                about,
                told,
                true,
            )
            rule(
                "P42 P28 a switch shows its time",
                got["dead_man"] == holder.dead_man,
                self.block,
                about,
                got["dead_man"],
                holder.dead_man,
            )
            for it in stakes:
                open_lots = [
                    sum(
                        order["lots"]
                        for order in holder.orders.values()
                        if (order["market"], order["side"]) == (it["market"], side)
                        and is_quote(order)
                        and "dead" not in order
                    )
                    for side in ("buy", "sell")
                ]
                rule(
                    "P37 open sizes are those of the orders",
                    open_lots == [it["bid_lots"], it["ask_lots"]],
                    self.block,
                    about,
                    it,
                )
                if self.markets[it["market"]]["status"] == "settled":
                    rule(
                        "P47 a settled market leaves nothing",
                        not it["lots"] and not it["isolated"],
                        self.block,
                        about,
                        it,
                    )
            rule(
                "P37 no more is withdrawable than is free",
                0
                <= got["withdrawable"]
                <= max(0, min(got["collateral"], got["equity"] - got["initial_margin"])),
                got,
            )
            if all(self.is_fresh(it["market"]) for it in stakes if it["lots"]):
                rule(
                    "P49 P51 no deficit outlasts a close",
                    min(apart + [got["equity"]]) >= 0,
                    self.block,
                    got,
                )
        elif what == "orders":
            true = sorted(
                (it["order_id"], it["client_id"], it["price"], it["lots"], it["tag"], it["trigger"])
                for it in self.holders[about["account"]].orders.values()
            )[: about["limit"]]
            told = [
                (
                    it["order_id"],
                    *map(it["order"].get, ("client_id", "price", "lots")),
                    *it["extras"].values(),
                )
                for it in got
            ]
            rule("P121 orders are exact for their block", told == true, self.block, about)
        elif what == "book":
            rule(
                "P121 a book is exact for its block",
                [[(it["price"], it["lots"]) for it in got[side]] for side in ("bids", "asks")]
                == self.books[about["market"], self.block],
                self.block,
            )
        elif what == "venue":
            held = sum(
                it.collateral - sum(stake[1] for stake in it.stakes.values())
                for it in self.holders.values()
            )
            rule(
                "B11 P31 money is conserved",
                got["net_deposits"]
                == self.net
                == held
                + sum(got[it] for it in ("fees", "funding", "cash", "escrow"))
                + got["insurance"] * (self.fund is None),
                self.block,
                self.net,
                held,
                got,
            )
            if self.fund is not None:
                equity = self.equity(self.holders[self.fund])
                rule(
                    "B11 P31 the insurance is the fund's equity",
                    got["insurance"] == equity,
                    self.block,
                    got,
                    equity,
                )
            rule(
                "P81 escrow is that of the queue",
                (got["escrow"], got["queued_calls"])
                == (sum(it.escrow for it in self.holders.values()), len(self.queue)),
                self.block,
                got,
            )
        elif what == "pending_withdrawals":
            rule(
                "P232 P234 pending requests are exact for their block",
                got == [it for _, it in sorted(self.withdrawals.items())],
                self.block,
                got,
            )
        elif what == "profile":
            rule(
                "P226 a status is exact for its block",
                got["status"] == STATUSES[self.status(about)],
                self.block,
                about,
                got,
            )
        elif what == "grants":
            rule(
                "P246 what is left of a grant is exact",
                got
                == [
                    [k, it]
                    for k, it in self.holders[about].grants.items()
                    if it and self.now <= it["until"]
                ],
                self.block,
                about,
                got,
            )
        elif what == "ownership":
            told = got["code_hash"], got["upgrades"], got["upgrade"] and got["upgrade"]["code_hash"]
            rule(
                "P92 P243 a program's code and its upgrade are public",
                told == (self.code_hash, self.upgrades, self.upgrade and self.upgrade["hash"]),
                self.block,
                got,
            )
            if got["upgrade"] and self.upgrade:
                rule(
                    "P243 what is left of a delay is public",
                    got["upgrade"]["left"] == self.upgrade["left"],
                    self.block,
                    got["upgrade"]["left"],
                    self.upgrade,
                )
        elif what == "funded":
            holder = self.holders[about]
            for m, it in got:
                unpaid = self.unpaid(m, holder.stakes[m])
                rule(
                    "P141 cumFunding is what was paid",
                    list(it.values()) == [each + unpaid for each in holder.paid[m]],
                    self.block,
                    about,
                    m,
                    it,
                    holder.paid[m],
                    unpaid,
                )
        elif what == "movement":
            rule(
                "P117 no reference is forgotten",
                got == self.references.get((about["sender"], about["reference"])),
                self.block,
                about,
                got,
            )
        elif what == "records":
            n, past = about["subject"]["Account"], about["past"]
            true = [it for it in self.holders[n].records if about["from"] <= it[3] <= about["to"]]
            true = (
                true[::-1]
                if about["newest_first"]
                else [
                    it
                    for it in true
                    if not past or it[:2] >= (block_of({"id": past["block"]}), past["update"])
                ]
            )
            true = [
                it for it in true if not past or it[1] != past["update"] or it[2] > past["item"]
            ]
            told = [
                (
                    block_of({"id": it["place"]["block"]}),
                    it["place"]["update"],
                    it["place"]["item"],
                    it["time"],
                    it["event"],
                )
                for it in got["records"]
            ]
            rule(
                "P159 P165 a page of records is what was told",
                told == (true[: len(told)] if got["next"] else true) and not got["whole_since"],
                self.block,
                about,
                len(told),
                len(true),
                got["whole_since"],
                asked["got"],
                next(((a, b) for a, b in zip(told, true) if a != b), None),
            )

    # HTTP and WebSocket

    def actions(self):
        wallets = {it["account"]: it["body"]["user"] for it in self.R["reads"]}
        for it in self.R["actions"]:
            key, tries = (
                (it["account"], it["body"]["nonce"], 1),
                [each for each in it["tries"] if each["epoch"] == self.epoch],
            )
            ran, answers = (
                self.answers.get(key),
                [each["answer"] for each in tries if each["code"] == 200],
            )
            if ran and it["epoch"] < self.epoch:
                rule(
                    "P178 no body from before a restore runs",
                    ran[0] <= self.R["restores"][self.epoch - 1][1],
                    key,
                )
            if not tries or not self.is_last and not ran:
                continue
            events = [tag(each) for each in ran[2]["events"]] if ran else []
            is_kept = (
                it["account"],
                f"{wallets.get(it['account'])}-{it['body']['nonce']}",
            ) in self.carried_over
            acted = is_kept or any(
                kind not in ("rejected", "gone", "declined") for kind, _ in events
            )
            if all(each["code"] in (200, 429, 503, "unsent") for each in it["tries"]) and not any(
                each["code"] == 200 for each in it["tries"]
            ):
                rule("P132 a refused action has no effect", not ran, key, tries)
            # A payment that was signed before the timeline began gets 504 for good.
            is_unknowable = (
                self.forks
                and "destination" in it["body"]["action"]
                and it["body"]["nonce"]
                <= self.times[min(at for at in self.times if at > self.forks[-1])]
            )
            if (
                it.get("in_doubt")
                and self.is_last
                and it["epoch"] == self.epoch
                and not is_unknowable
            ):
                rule("P133 a doubt is settled by resending", answers, key, tries[-1])
            for answer in answers:
                rule(
                    "P133 a resend gets the first answer",
                    answer == answers[0],
                    key,
                    answers[0],
                    answer,
                )
                if answer["status"] == "err":
                    rule("P132 err means no effect", not acted, key, answer, events)
                elif (
                    rule("B1 P132 ok means durable", ran or is_kept, key, answer)
                    and it["body"]["action"]["type"] == "order"
                ):
                    starts = [
                        at
                        for at, (kind, _) in enumerate(events)
                        if kind in ("placed", "rejected", "gone")
                    ]
                    for status, start, end in zip(
                        answer["response"]["data"]["statuses"], starts, starts[1:] + [None]
                    ):
                        (kind, result), *own = events[start:end]
                        name, (word, told) = (
                            result["order"]["client_id"] if kind == "placed" else None,
                            tag(status),
                        )
                        fills = [
                            each
                            for kind, each in own
                            if kind == "filled" and each["client_id"] == name
                        ]
                        size, gone = (
                            sum(each["lots"] for each in fills),
                            any(
                                kind == "removed" and each["client_id"] == name
                                for kind, each in own
                            ),
                        )
                        true = (
                            "error"
                            if name is None or gone and not size
                            else "filled"
                            if gone or size == result["order"]["lots"]
                            else "resting"
                        )
                        true = (
                            "error"
                            if start > starts[0]
                            and it["body"]["action"]["grouping"] == "normalTpsl"
                            and "error" in answer["response"]["data"]["statuses"][0]
                            else true
                        )
                        rule(
                            "P132 an order's status is true",
                            word == true
                            and (word == "error" or told["oid"] == name)
                            and (
                                word != "filled"
                                or lots_of(told["totalSz"]) == size
                                and atoms(told["avgPx"])
                                == sum(each["lots"] * each["price"] for each in fills)
                                * TICK
                                // size
                            ),
                            key,
                            status,
                            events,
                        )

    def between(self, timeline, floor, ceiling):
        """What a timeline of (block, value) can have shown in that span. None is for before its start."""
        first = bisect.bisect(timeline, floor, key=lambda it: it[0])
        return [timeline[first - 1][1] if first else None] + [
            it for block, it in timeline[first:] if block <= ceiling
        ]

    def page(self, name, told, rows, body, floor, *detail):
        """A page of history is the first or the last of its range, as of some block from the floor on."""
        start, end = body.get("startTime"), body.get("endTime", 2**63)
        rows = [(block, row) for block, row in rows if (start or 0) <= row[0] <= end]
        places = {row: block for block, row in reversed(rows)}
        upto = max(
            [floor]
            + [places.get(row, 0) for row in told]
            + [block for block, _ in rows[: len(told)][-1:]]
        )
        true = sorted((row for block, row in rows if block <= upto), key=lambda row: row[0])
        if len(told) >= 2000 and len(true) > len(told):
            cut = len(true) - len(told) if start is None else len(told)
            rule("P137 a page ends with its millisecond", true[cut - 1][0] != true[cut][0], *detail)
            true = true[cut:] if start is None else true[:cut]
        return rule(
            name,
            told == true,
            *detail,
            len(told),
            len(true),
            next(((at, a, b) for at, (a, b) in enumerate(zip(told, true)) if a != b), None),
        )

    def cloids(self, holder, fills, *detail):
        for it in fills:
            told = int(it["cloid"], 16) if "cloid" in it else None
            shadow = " (a namesake was rejected)" * (it["oid"] in holder.shadowed)
            if it["tid"] in holder.tags:
                rule(
                    "P141 a fill has its order's cloid" + shadow,
                    told == holder.tags[it["tid"]] or self.aged and told is None,
                    *detail,
                    it,
                )

    def may_be_forgotten(self, holder, name, story, read, floor, ceiling):
        """All accepted orders of that name were placed before the archive begins, have ended, and are not in the last 20,000 fills."""
        return (
            (self.aged or self.epoch)
            and read["since"]
            and all(
                time < int(read["since"]) for block, time in holder.placings[name] if block <= floor
            )
            and any(
                not view or view[0] not in ("open", "triggered")
                for view in self.between(story, floor, ceiling)
            )
            and all(
                bisect.bisect(holder.fills, ceiling, key=lambda it: it[0]) - number >= 20_000
                for block, number in holder.trades[name]
                if block <= floor
            )
        )

    def reads(self):
        for it in self.R["reads"]:
            n, body, floor, ceiling = (
                it["account"],
                it["body"],
                it["floor"],
                self.ceiling(it["got"]),
            )
            if it["epoch"] != self.epoch or ceiling > self.end:
                continue
            holder, kind, got = self.holders[n], body["type"], json.loads(it["answer"])
            floor = max(floor, self.answers.get((n, it["after"], 1), [0])[0])
            detail = (
                n,
                {k: v for k, v in body.items() if k != "user"},
                f"blocks {floor} to {ceiling}",
                f"at {it['sent']:.2f}",
                it["code"],
                it["since"],
            )
            for start, end, *shape in self.R["cliques"]:
                if start + 3 < it["sent"] < end - 2:
                    rule(
                        "P135 a majority with sound links answers reads"
                        + self.backing_off(start, shape[1]),
                        it["code"] in (200, 206, 400),
                        start,
                        shape,
                        *detail,
                        got,
                    )
            if any(
                kind == "slowread" and start + 1 < it["sent"] < end - 2
                for kind, start, end in self.R["faults"]
            ):
                rule(
                    "P135 one slow disk fails no read", it["code"] in (200, 206, 400), *detail, got
                )
            if it["code"] not in (200, 206):
                near = [
                    kind
                    for kind, start, end in self.R["faults"]
                    if start <= it["got"]
                    and it["sent"] <= end + 8
                    and kind not in ("handover", "clock")
                ]
                rule(
                    "P135 no read fails in calm",
                    near or it["code"] == 400 and (self.aged or self.epoch),
                    *detail,
                    got,
                )
                if it["code"] == 400 and kind != "kestrelHistory":
                    rule("P137 P159 only orders age out", kind == "orderStatus", *detail, got)
                continue
            if kind == "clearinghouseState":
                told = (
                    atoms(got["marginSummary"]["accountValue"]),
                    tuple(
                        (int(each["position"]["coin"][1:]), lots_of(each["position"]["szi"]))
                        for each in got["assetPositions"]
                    ),
                )
                if blocks := self.by_time.get(got["time"]):
                    rule(
                        "P135 a read shows all that its gateway told",
                        max(blocks) >= floor,
                        *detail,
                        blocks,
                    )
                    rule(
                        "P140 accountValue is exact",
                        told in [self.equities.get((n, block), (0, ())) for block in blocks],
                        *detail,
                        told,
                        self.equities.get((n, blocks[0])),
                    )
            elif kind in ("frontendOpenOrders", "historicalOrders"):
                told = (
                    {each["oid"]: order_row(each) for each in got}
                    if kind[0] == "f"
                    else {
                        each["order"]["oid"]: order_row(each["order"])
                        for each in got
                        if each["status"] in ("open", "triggered")
                    }
                )
                states = self.between(holder.snapshots, floor, ceiling)
                wrong = min(
                    (
                        [
                            oid
                            for oid in {*told, *state}
                            if not alike(told.get(oid), state.get(oid), self.aged)
                        ]
                        for state in states
                    ),
                    key=len,
                )
                for each in got * (kind[0] == "h" and not self.R["wrong_time"]):
                    row, oid = order_row(each["order"], each["status"]), each["order"]["oid"]
                    if forced := [
                        fill
                        for _, fill in holder.fills * (not holder.stories[oid])
                        if fill[2] is None and is_forced(oid, fill[0], fill[1], fill[3])
                    ]:
                        true = [
                            ("filled", f"M{tid % 4096}", 0, side, price, None, time, lots, False)
                            for time, tid, _, side, price, lots, *_ in forced
                        ]
                        rule(
                            "P141 a forced fill is listed as a filled order",
                            row in true,
                            *detail,
                            row,
                            true,
                        )
                        continue
                    rule(
                        "P141 a historical order is true"
                        + " (a namesake was rejected)" * bool({oid, row[5]} & holder.shadowed),
                        any(
                            alike(row, view, self.aged)
                            or row[0] == "open"
                            and alike(("triggered", *row[1:]), view, self.aged)
                            for _, view in holder.stories[oid]
                        ),
                        *detail,
                        row,
                        holder.stories[oid][-3:],
                    )
                if kind[0] == "h":  # Its live and its ended orders are of two blocks.
                    wrong = [
                        oid
                        for oid in wrong
                        if not any(
                            alike(told.get(oid), state.get(oid), self.aged)
                            or oid not in told
                            and oid not in state
                            for state in states
                        )
                    ]
                shadow = " (a namesake was rejected)" * (
                    bool(wrong) and set(wrong) <= holder.shadowed
                )
                rule(
                    f"P135 P141 {kind} has the live orders" + shadow,
                    not wrong,
                    *detail,
                    [(oid, told.get(oid), holder.stories[oid][-3:]) for oid in wrong[:1]],
                )
            elif kind == "orderStatus":
                name = body["oid"] if isinstance(body["oid"], int) else int(body["oid"], 16)
                story = (holder.stories if isinstance(body["oid"], int) else holder.named)[name]
                story = [each for each in story if id(each[1]) not in holder.undone]
                is_forgotten = it["code"] == 206 and self.may_be_forgotten(
                    holder, name, story, it, floor, ceiling
                )
                if it["code"] == 206 and got["status"] == "unknownOid":
                    rule(
                        "P137 only an order from before the archive is unknown",
                        is_forgotten and name != body["oid"],
                        *detail,
                        story[:1],
                        story[-2:],
                    )
                    continue
                # A refused order is told only if no accepted one has had its name.
                states = self.between(
                    [
                        each
                        for at, each in enumerate(story)
                        if each[1][0] != "rejected"
                        or all(it[1][0] == "rejected" for it in story[:at])
                    ],
                    floor,
                    ceiling,
                )
                states += self.between(story, floor, ceiling) * bool(is_forgotten)
                told = (
                    order_row(got["order"]["order"], got["order"]["status"])
                    if got["status"] == "order"
                    else None
                )
                live = lambda row: row and (row[0].replace("triggered", "open"), *row[1:])
                rule(
                    "P137 P141 orderStatus is true"
                    + " (a namesake was rejected)" * (name in holder.shadowed),
                    any(
                        told == state or alike(live(told), live(state), self.aged)
                        for state in states
                    ),
                    *detail,
                    told,
                    states[:3],
                )
            elif kind in ("userFills", "userFillsByTime"):
                self.page(
                    "P137 a page of fills is whole",
                    [fill_row(each) for each in got][:: -1 if kind == "userFills" else 1],
                    holder.fills,
                    body,
                    floor,
                    *detail,
                )
                self.cloids(holder, got, *detail)
            elif kind in ("userFunding", "userNonFundingLedgerUpdates"):
                rows = holder.funding if kind == "userFunding" else holder.ledger
                self.page(
                    "P137 P140 a page of transfers is whole",
                    list(map(money_row, got)),
                    rows,
                    body,
                    floor,
                    *detail,
                )
            elif kind == "kestrelReceipt" and (call := self.calls.get(body["call"])):
                is_own = any(
                    event.get("receipt", {}).get("call") == body["call"]
                    for *_, event in holder.records
                )
                if is_own:
                    true = (
                        ["unknown"] * (call["block"] > floor)
                        + ["queued"] * (call["settled"] > floor)
                        + ["committed" if "Ok" in call["receipt"]["outcome"] else "reverted"]
                    )
                    rule(
                        "P135 P137 a receipt is found",
                        got["status"] in true
                        and atoms(got.get("fee", "0")) in (0, call["receipt"]["fee"]),
                        *detail,
                        got,
                        true,
                    )
            elif kind == "l2Book":
                self.book(got, floor, *detail)
            elif kind == "kestrelHistory":
                self.items(got, n, body["after"], *detail)

    def book(self, got, floor, *detail):
        if blocks := self.by_time.get(got["time"]):
            told = [[(ticks(it["px"]), lots_of(it["sz"])) for it in side] for side in got["levels"]]
            true = [
                [side[:20] for side in self.books[int(got["coin"][1:]), block]]
                for block in blocks
                if block >= floor
            ]
            rule(
                "P135 P141 l2Book is the book of its time" + " on a socket" * (not floor),
                told in true,
                *detail,
                blocks,
            )

    def items(self, got, n, after, *detail):
        stream = self.streams["account", n]
        for it in got:
            if block_of(it["block"]) <= self.end:
                rule(
                    "P139 HTTP streams have the same items",
                    (true := stream.get(it["number"]))
                    and (*true[:2], item_of(true[2]))
                    == (
                        block_of(it["block"]),
                        it["block"]["time"],
                        item_of(encode("StreamItem", it["item"])),
                    )
                    and (
                        after is None
                        or it["number"] == after + 1
                        or it["number"] > after + JUMP
                        and after + 1 not in stream
                    ),
                    *detail,
                    it["number"],
                    after,
                )
            after = it["number"]

    def run_of(self, name, told, rows, socket, confirmed, *detail):
        """What a socket sent is an unbroken run of the rows. It begins by its confirmation, and goes on while it is open."""
        true = [row for _, row in rows]
        starts = [at for at, row in enumerate(true) if told and row == told[0]]
        fits = [at for at in starts if true[at : at + len(told)] == told[: len(true) - at]]
        if (
            told
            and (starts or told[0][0] < max(it[0] for it in true or [[0]]))
            and rule(
                name,
                fits,
                *detail,
                len(told),
                starts[:1],
                next(
                    (
                        (at, a, b)
                        for at, (a, b) in enumerate(zip(told, true[starts[0] :]))
                        if a != b
                    ),
                    None,
                )
                if starts
                else told[0],
            )
        ):
            rule(
                "P138 a subscription misses nothing after its confirmation",
                not fits[0] or rows[fits[0] - 1][0] <= self.ceiling(confirmed - 3),
                *detail,
                name,
            )
        if socket["end"] == "open" and (fits or not told):
            missed = [
                block
                for block, _ in rows[fits[-1] + len(told) if told else 0 :]
                if self.ceiling(confirmed) < block <= self.R["quiet"]["block"]
            ]
            rule("P138 an open socket misses nothing", not missed, *detail, name, missed[:3])

    def sockets(self):
        for socket in self.R["sockets"]:
            if socket["epoch"] != self.epoch:
                continue
            n, channels, confirmed = socket["account"], collections.defaultdict(list), {}
            holder, detail = (
                self.holders[n],
                (n, socket["gateway"], f"opened {socket['opened']:.2f}"),
            )
            last_time = self.times[max(block for block in self.times if block <= self.end)]
            for at, text in socket["messages"]:
                message = json.loads(text)
                if message["channel"] == "subscriptionResponse":
                    confirmed[message["data"]["subscription"]["type"]] = at
                elif self.is_last or at < self.R["restores"][self.epoch][0]:
                    channels[message["channel"]].append(message["data"])
            for it in socket["kinds"]:
                if it["type"] == "kestrelStream":
                    self.items(channels["kestrelStream"], n, it["after"], *detail)
                if socket["end"] == "open" and socket["opened"] < self.R["quiet"]["at"] - 3:
                    rule(
                        "P138 a subscription is confirmed or its socket closed",
                        it["type"] in confirmed or "abandoned" in str(channels["error"]),
                        *detail,
                        it["type"],
                        channels["error"],
                    )
            for kind, field, rows, shape in (
                ("userFills", "fills", holder.fills, fill_row),
                ("userFundings", "fundings", holder.funding, money_row),
                (
                    "userNonFundingLedgerUpdates",
                    "nonFundingLedgerUpdates",
                    holder.ledger,
                    money_row,
                ),
            ):
                if channels[kind]:
                    first = channels[kind][0] | {
                        field: [
                            row
                            for it in channels[kind]
                            if it.get("isSnapshot")
                            for row in it[field]
                        ]
                    }
                    told = [shape(row) for it in channels[kind] for row in it[field]]
                    if not self.R["wrong_time"]:
                        self.run_of(
                            f"P138 {kind} has no gap or repeat",
                            told,
                            rows,
                            socket,
                            confirmed[kind],
                            *detail,
                        )
                    if self.ceiling(confirmed[kind]) <= self.end:
                        self.page(
                            f"P138 {kind} begins with its last page",
                            list(map(shape, first[field])),
                            rows,
                            {},
                            socket["floor"],
                            *detail,
                            first.get("kestrelSince"),
                        )
                    if kind == "userFills":
                        self.cloids(
                            holder, [row for it in channels[kind] for row in it[field]], *detail
                        )
            if "userEvents" in confirmed:
                told = [fill_row(row) for it in channels["user"] for row in it.get("fills", [])]
                self.run_of(
                    "P138 userEvents has no gap or repeat",
                    told,
                    holder.fills,
                    socket,
                    confirmed["userEvents"],
                    *detail,
                )
            if "trades" in confirmed:
                rows = [
                    (
                        block,
                        (
                            time,
                            (number << 12 | 1) % 2**53,
                            item_of(raw)["price"],
                            item_of(raw)["lots"],
                        ),
                    )
                    for number, (block, time, raw) in sorted(self.streams["trades", 1].items())
                ]
                told = [
                    (row["time"], row["tid"], ticks(row["px"]), lots_of(row["sz"]))
                    for it in channels["trades"]
                    for row in it
                ]
                self.run_of(
                    "B4 P138 trades have no gap or repeat",
                    told,
                    rows,
                    socket,
                    confirmed["trades"],
                    *detail,
                )
            for it in channels["l2Book"]:
                self.book(it, 0, *detail)
            known = {}
            for place, it in enumerate(channels["orderUpdates"]):
                for row in it:
                    oid, told = row["order"]["oid"], order_row(row["order"], row["status"])
                    known[oid] = told
                    if (row["statusTimestamp"] or 0) <= last_time and not self.R["wrong_time"]:
                        rule(
                            "P138 P141 an order update is true"
                            + " (a namesake was rejected)" * bool({oid, told[5]} & holder.shadowed),
                            any(alike(told, view, self.aged) for _, view in holder.stories[oid]),
                            *detail,
                            f"message {place}",
                            oid,
                            told,
                            holder.stories[oid][-4:],
                        )
            if socket["end"] == "open" and "orderUpdates" in confirmed:
                settled = lambda oid, stories=holder.stories: (
                    not stories[oid] or stories[oid][-1][0] < self.R["quiet"]["block"] - 60
                )
                live = {oid for oid, row in known.items() if row[0] in ("open", "triggered")}
                wrong = [oid for oid in live ^ set(holder.views) if settled(oid)]
                rule(
                    "P138 order updates add up to the live orders"
                    + " (a namesake was rejected)"
                    * (bool(wrong) and set(wrong) <= holder.shadowed),
                    not wrong,
                    *detail,
                    [(oid, known.get(oid), holder.stories[oid][-3:]) for oid in wrong[:2]],
                )

    def followers(self):
        for it in self.R["followers"]:
            rows, detail = (
                [json.loads(line) for epoch, line in it["rows"] if epoch == self.epoch],
                (it["words"], it["began"], it.get("err")),
            )
            if (
                it["code"] is not None
                and it["epoch"] == self.epoch
                and not any(it["began"] < at < it["ended"] for at, _ in self.R["restores"])
            ):
                rule(
                    f"P124 `{it['words'][0]} --follow` goes on unaided",
                    it["ended"] > self.R["quiet"]["at"] or not it["rows"],
                    *detail,
                    it["ended"],
                )
            if it["words"][0] == "records":
                true = [
                    f"{block // 2}.{seq}.{item}"
                    for block, seq, item, _, event in self.holders[0].records
                    if tag(event)[0] in ("custody", "custody_step")
                ]
                told = (
                    [
                        json.loads(line)["cursor"]
                        for epoch, line in it["rows"]
                        if epoch <= self.epoch
                    ]
                    if rows
                    else []
                )
                rule(
                    "P162 custody gives each movement once",
                    told[: len(true)] == true[: len(told)],
                    *detail,
                    len(told),
                    len(true),
                )
                continue
            stream, last = (
                self.streams[
                    ("account", it["words"][1]) if it["words"][0] == "events" else ("trades", 2)
                ],
                None,
            )
            for row in rows:
                item = tag(row["item"])[1]
                number = item.get("seq") or item["head"]["seq"]
                if number in stream or self.is_last and number < max(stream):
                    rule(
                        "P124 the Rust client's streams are whole",
                        number in stream
                        and item_of(stream[number][2]) == item_of(encode("StreamItem", row["item"]))
                        and (last is None or number == last + 1 or number > last + JUMP),
                        *detail,
                        number,
                        last,
                    )
                last = number

    def commands(self):
        self.followers()
        for it in self.R["commands"]:
            if it["epoch"] != self.epoch:
                continue
            detail = it["words"], f"at {it['sent']:.2f}", it["err"]
            if it["code"]:
                near = [
                    kind
                    for kind, start, end in self.R["faults"]
                    if start <= it["got"] and it["sent"] <= end + 8
                ]
                rule(
                    "P161 P162 no command fails in calm",
                    near
                    or self.epoch
                    and ("abandoned" in it["err"] or "taken it back" in it["err"]),
                    *detail,
                )
                rule("P161 a statement adds up", "add up" not in it["err"], *detail)
            elif it["words"][0] == "statement":
                n, opening, closing = it["account"], it["rows"][0], it["rows"][-1]
                last_of = lambda day: max(
                    (block for block, time in self.times.items() if time < (day + 1) * 86400_000),
                    default=0,
                )
                blocks = (
                    [closing["block"] * 2 + lane for lane in (0, 1)]
                    if closing["block"]
                    else [last_of(it["day"])]
                )
                if blocks[-1] <= self.end:
                    true = (
                        [self.equities.get((n, block), [0])[0] for block in blocks],
                        self.equities.get((n, last_of(it["day"] - 1)), [0])[0],
                    )
                    rule(
                        "P161 a statement leads from equity to equity"
                        + " (after wrong clocks)" * bool(self.R["wrong_time"]),
                        int(closing["equity"]) in true[0] and int(opening["equity"]) == true[1],
                        *detail,
                        opening["equity"],
                        closing["equity"],
                        true,
                    )
            else:
                place = lambda cursor: tuple(map(int, cursor.split(".")[-2:]))
                after = place(it["after"][0]) if it["after"] else (0, 0)
                true = [
                    (block, event)
                    for block, seq, item, _, event in self.holders[0].records
                    if tag(event)[0] in ("custody", "custody_step") and (seq, item) > after
                ]
                told = [decode("Event", encode("Event", row["event"])) for row in it["rows"]]
                rule(
                    "P162 custody gives each movement once",
                    told[: len(true)] == [row for _, row in true][: len(told)]
                    and len(told) >= sum(block <= it["floor"] - 40 for block, _ in true),
                    *detail,
                    len(told),
                    len(true),
                )


def judge(R):
    CHECKED.clear(), FAILED.clear(), WALLETS.update(it["body"]["user"] for it in R["reads"])
    OLD_GATEWAYS["until"] = 2**64 if R["setup"]["args"]["last_release"] else 0
    history, hashes = None, {}
    for epoch in range(len(R["restores"]) + 1):
        history = History(R, epoch, history)
    for at, epoch, rows in R["status"]:
        for n, (role, known, _) in rows.items():
            rule("P20 P22 no replica diverges", role != "diverged", n, at)
            for boundary, value in (
                known if not any(abs(at - it[0]) < 5 for it in R["restores"]) else []
            ):
                rule(
                    "B2 P20 a boundary has one hash",
                    hashes.setdefault((epoch, boundary), value) == value,
                    n,
                    boundary,
                )
    for it in R["recoveries"]:
        rule("P5 P9 P11 P181 the cluster recovers unaided", not it[2], it)
    for node, code, seconds in R["terms"]:
        rule(
            "P180 SIGTERM ends a node with 0, in time",
            code == 0 and seconds < (2.5 if isinstance(node, int) else 10.5),
            node,
            code,
            seconds,
        )
    for at, name, epoch, gateway, seen, kind, why in R["byes"]:
        rule("P123 no connection is stuck", why != "Stuck", at, name, gateway)
        if kind == "Bye" and "Abandoned" in why and epoch < len(R["restores"]):
            rule(
                "P177 only abandoned sessions are refused",
                seen > min(fork for _, fork in R["restores"][epoch:]),
                name,
                seen,
            )
    for name, epoch, seen in R["kept_on"]:
        rule("P177 an abandoned session is refused", seen <= R["restores"][epoch][1], name, seen)
    failed = [(start, end) for kind, start, end in R["faults"] if kind == "badsync"]
    rule(
        "P19 no node ends by itself",
        not [it for it in R["exits"] if not any(start < it[0] < end + 5 for start, end in failed)],
        R["exits"],
    )
    for node, code in R["bad_syncs"]:
        rule("P2 a failed sync stops its replica", code, node, code)
    for node, code, err in R["bad_changes"]:
        rule("P187 no change of members counts on a hung disk", code, node, err)
    rule("the load ran whole", R["last"] and not R["harness_errors"], R["harness_errors"][:1])


def forgeries(R):
    """Each gives the starts of the rules that must all notice, and changes the record."""
    middle, probe = (lambda rows: rows[len(rows) // 2]), R["setup"]["programs"]["probe"]
    of = lambda kind, update: [it[kind] for it in update["events"] if tag(it)[0] == kind]
    updates = lambda: sorted(
        {(it[5], it[2][1], it[4], it[7]) for it in R["items"] if it[2][0] == "account"}
    )
    ops = lambda kind: [op[kind] for it in R["requests"] for op in it["ops"] if kind in op]

    def put(forged):
        """Changes updates alike for every reader, as a bug on all replicas would."""
        forged = {raw: encode("StreamItem", {"update": it}) for raw, it in forged.items()}
        R["items"] = [(*it[:7], forged.get(it[7], it[7]), it[8]) for it in R["items"]]

    def edit(where, change, pick=middle):
        found = [raw for block, _, _, raw in updates() if where(block, item_of(raw))]
        forged = {
            raw: decode("StreamItem", raw)["update"] for raw in ([pick(found)] if pick else found)
        }
        list(map(change, forged.values()))
        put(forged)

    def rewrite(kind, change, where=lambda it: True, pick=middle):
        """Changes one event, or with no `pick` one in each update."""
        edit(
            lambda _, it: any(map(where, of(kind, it))),
            lambda it: change(next(filter(where, of(kind, it)))),
            pick,
        )

    def relabel(old, new):
        rewrite("removed", lambda it: it.update(reason=new), lambda it: it["reason"] == old, None)

    def administer(kind, change):
        rewrite("administered", lambda it: change(it[kind]), lambda it: kind in it, None)

    def reject(funds, reason):
        edit(
            lambda _, it: (
                sum(tag(each)[0] not in CONSEQUENCES for each in it["events"]) == 1
                and any(
                    funds in each["movement"]["funds"] and not each["repeat"]
                    for each in of("moved", it)
                )
            ),
            lambda it: it.update(events=[{"rejected": dict(client_id=None, reason=reason)}]),
        )

    def reorder(where):
        """In each block, two such answers of two accounts change places in the log, but run as they did."""
        forged, blocks = {}, collections.defaultdict(list)
        [
            blocks[block].append((n, raw))
            for block, n, _, raw in updates()
            if item_of(raw)["head"]["answer"]
        ]
        for answers in blocks.values():
            pair = {
                raw: decode("StreamItem", raw)["update"]
                for raw in [
                    raw
                    for n, raw in answers
                    if where(item_of(raw)) and sum(k == n for k, _ in answers) == 1
                ][:2]
            }
            for it, ordinal in zip(
                pair.values(), [it["head"]["answer"]["ordinal"] for it in pair.values()][::-1]
            ):
                it["head"]["answer"]["ordinal"] = ordinal
            forged |= pair
        put(forged)

    def expire_before_the_close():
        """Requests with a held order that goes on to rest expire 1 ms before their close."""
        sent = {(it["account"], it["session"], it["seq"]): it for it in R["requests"]}
        for time, n, raw in {
            (it[6], it[2][1], it[7]) for it in R["items"] if it[2][0] == "account"
        }:
            if (turn := turn_of(item_of(raw))) and len(item_of(raw)["events"]) == 1:
                request = turn["answer"]["id"]
                sent.get((n, request["session"], request["seq"]), {}).update(expires=time - 1)

    def recover_nothing():
        """Each first reversal says that all of its deposit is left, whatever it took."""

        def change(update):
            told = next(it for it in update["events"] if "unrecovered" in it)
            told.update(unrecovered=of("custody_step", update)[0]["amount"])

        edit(lambda _, it: of("custody_step", it) and of("unrecovered", it), change, None)

    def take_early():
        """A maker hears of a fill before the answer that came before it."""
        rows, forged = updates(), {}
        for (*place, _, early), (*next_place, _, late) in zip(rows, rows[1:]):
            if (
                place == next_place
                and item_of(early)["head"]["answer"]
                and not item_of(late)["head"]["answer"]
                and any(it["kind"] == "maker" for it in of("filled", item_of(late)))
            ):
                forged |= {
                    a: item_of(b)
                    | dict(head=item_of(b)["head"] | dict(seq=item_of(a)["head"]["seq"]))
                    for a, b in ((early, late), (late, early))
                }
        put(forged)

    def misread(*places):
        """Flips these bytes of the probe's output, from its start or its end."""

        def change(it):
            it["outcome"]["Ok"] = bytes(
                byte ^ (at in places or at - len(it["outcome"]["Ok"]) in places)
                for at, byte in enumerate(it["outcome"]["Ok"])
            )

        rewrite(
            "receipt",
            change,
            lambda it: it["program"] == probe and it["events"] and it["outcome"]["Ok"][0] == 7,
        )

    def hang_up():
        renewals = [
            it for it in R["requests"] if "cancel_on_disconnect" in it["ops"][0] and it["told"]
        ]
        it = middle(
            [
                it
                for it in renewals
                if not any(
                    each[0] == it["account"] and abs(each[3] - it["sent"]) < 3
                    for each in R["hangups"]
                )
            ]
        )
        R["hangups"] = sorted(
            R["hangups"] + [(it["account"], it["session"], it["seq"], it["told"][-1][0] + 0.01, 1)],
            key=lambda it: it[3],
        )

    def keep_quotes():
        """No quote is pulled, and no lease runs out, so only a hang-up shows it."""
        for it in ops("cancel_on_disconnect"):
            it["within"] = 10**7
        edit(
            lambda _, it: (
                not it["head"]["answer"]
                and any(each["reason"] == "disconnected" for each in of("removed", it))
            ),
            lambda it: it.update(events=["done"]),
            None,
        )

    def halt_deleveraging():
        """The last market that deleverages is halted from the start, and never opened."""
        fills = [it for *_, raw in updates() for it in of("filled", item_of(raw))]
        market = [it["market"] for it in fills if it["kind"] == "deleveraged"][-1]
        rewrite(
            "administered",
            lambda it: it.clear() or it.update(set_status=dict(market=market, status="halted")),
            lambda it: "set_upgrade_delay" in it or "set_status" in it,
            None,
        )

    def pay_without_a_circle():
        """All that a restore carries over is for one sub-account, whose master then pays as much."""
        (sub, master), claims = next(iter(R["setup"]["masters"].items())), []

        def redirect(update):
            transfer = of("moved", update)[0]["movement"]["funds"]["transfer"]
            is_strangers = update["head"]["account"] != master
            transfer["to"] = sub if is_strangers else master
            claims.append(transfer["amount"] * is_strangers)

        edit(
            lambda _, it: (
                not it["head"]["answer"]
                and any("transfer" in each["movement"]["funds"] for each in of("moved", it))
            ),
            redirect,
            None,
        )
        blocks = [block for block, n, _, _ in updates() if n == master]
        last = max(it for it in blocks if it < R["quiet"]["block"])
        payment = {"transfer": dict(amount=-sum(claims), reason={"sub_account": sub})}
        edit(
            lambda block, it: block == last and it["head"]["account"] == master,
            lambda it: it["events"].append(payment),
        )

    def acked():
        return middle([it for it in R["requests"] if it["told"] and it["told"][-1][2] == "ack"])

    def read(kind, change, where=bool):
        it = middle(
            [
                it
                for it in R["reads"]
                if it["body"]["type"] == kind
                and it["code"] == 200
                and where(json.loads(it["answer"]))
            ]
        )
        change(answer := json.loads(it["answer"]))
        it["answer"] = json.dumps(answer)

    def reply(kind, change, pick=middle):
        change(
            pick(
                [it for it in R["queries"] if tag(it["query"])[0] == kind and "Ok" in it["result"]]
            )["result"]["Ok"][1][kind]
        )

    def forget_order():
        it = middle(
            [
                it
                for it in R["reads"]
                if isinstance(it["body"].get("oid"), str) and '"order"' in it["answer"]
            ]
        )
        it.update(code=206, since=str(2**62), answer='{"status": "unknownOid"}')

    def revive_rejected():
        """A read tells an order that its turn has rejected as open, as its stream first did."""
        rejected = {
            (n, it["client_id"])
            for _, n, _, raw in updates()
            for it in of("removed", item_of(raw))
            if isinstance(it["reason"], dict)
        }
        it, row = middle(
            [
                (it, row)
                for it in R["reads"]
                if it["body"]["type"] == "historicalOrders" and it["code"] == 200
                for row in json.loads(it["answer"])
                if (it["account"], row["order"]["oid"]) in rejected
            ]
        )
        it["body"] = it["body"] | dict(type="orderStatus", oid=row["order"]["oid"])
        it["answer"] = json.dumps(dict(status="order", order=row | dict(status="open")))

    def relabel_rejected(new):
        is_rejected = lambda it: isinstance(it["reason"], dict)
        rewrite("removed", lambda it: it.update(reason=new), is_rejected)

    def lose_message():
        for it in R["sockets"]:
            if (
                len(
                    fills := [each for each in it["messages"] if '"channel":"userFills"' in each[1]]
                )
                > 4
            ):
                return it["messages"].remove(fills[2])

    okay = lambda: middle(
        [it for it in R["actions"] if it["tries"] and "resting" in str(it["tries"][-1]["answer"])]
    )
    return [
        ("B1 P1 P114", lambda: acked().update(seq=10**6)),
        ("B5 P113", lambda: acked()["told"].append((0, 1, "refused", "no_majority"))),
        ("P114 P115", lambda: acked().update(told=[])),
        (
            "P32 an order is placed as",
            lambda: [it["order"].update(tif="post_only") for it in ops("place")],
        ),
        ("P26 P112", lambda: acked().update(expires=1)),
        (
            "B4 P119 no gap",
            lambda: R["items"].append((*(it := middle(R["items"]))[:3], it[4], *it[4:])),
        ),
        (
            "B1 B2 P1 P20",
            lambda: R["items"].append((*(it := middle(R["items"]))[:5], it[5] + 2, *it[6:])),
        ),
        (
            "P32 P218 a fill's figures",
            lambda: rewrite("filled", lambda it: it.update(fee=it["fee"] + 1)),
        ),
        (
            "P81 the price of gas",
            lambda: edit(
                lambda _, it: (
                    it["head"]["answer"]
                    and [tag(each)[0] for each in it["events"]] == ["queued", "transfer"]
                ),
                lambda it: (paid := of("transfer", it)[0]).update(amount=paid["amount"] * 3),
            ),
        ),
        ("P43 an exit goes only", lambda: relabel("unfilled", "reduce_only")),
        (
            "P46 funding follows",
            lambda: rewrite(
                "marked",
                lambda it: it[0].update(funding_rate=100),
                lambda it: it[0]["funding_rate"] is not None,
            ),
        ),
        (
            "P233 a reversal takes",
            lambda: rewrite(
                "transfer",
                lambda it: it.update(amount=it["amount"] - 999 * M),
                lambda it: it["reason"] == "deposit_reversed",
            ),
        ),
        (
            "P46 P28",
            lambda: rewrite(
                "transfer",
                lambda it: it.update(amount=it["amount"] * 2),
                lambda it: "funding_paid" in it["reason"],
            ),
        ),
        (
            "P117 money",
            lambda: rewrite("moved", lambda it: it.update(repeat=False), lambda it: it["repeat"]),
        ),
        ("B5 B8 P75", lambda: rewrite("receipt", lambda it: it.update(call=it["call"] + 50))),
        (
            "B3",
            lambda: rewrite(
                "receipt",
                lambda it: it.update(outcome={"Err": "out_of_gas"}),
                lambda it: it["fills"],
            ),
        ),
        (
            "P42 a switch fires only",
            lambda: rewrite(
                "removed",
                lambda it: it.update(reason="dead_man"),
                lambda it: it["reason"] == "self_trade",
            ),
        ),
        ("B11 P31", lambda: reply("venue", lambda it: it.update(fees=it["fees"] + 1))),
        (
            "B11 P31",
            lambda: reply("venue", lambda it: it.update(insurance=it["insurance"] + 1), list.pop),
        ),
        ("P54 P121", lambda: reply("account", lambda it: it.update(equity=it["equity"] - 1))),
        ("P159 P165", lambda: reply("records", lambda it: it["records"].append(it["records"][0]))),
        ("P132 err", lambda: okay()["tries"][-1].update(answer=dict(status="err", response=""))),
        ("B1 P132", lambda: okay()["body"].update(nonce=5)),
        (
            "P140",
            lambda: read(
                "clearinghouseState", lambda it: it["marginSummary"].update(accountValue="1.0")
            ),
        ),
        (
            "P135 P141 frontendOpenOrders",
            lambda: read("frontendOpenOrders", lambda it: it[0].update(sz="999.0")),
        ),
        (
            "P137 a page of fills",
            lambda: read("userFillsByTime", lambda it: it.pop(1), lambda it: len(it) > 3),
        ),
        (
            "P137 P141 orderStatus",
            lambda: read(
                "orderStatus",
                lambda it: it.update(status="unknownOid"),
                lambda it: "filled" in str(it),
            ),
        ),
        ("P137 P141 orderStatus", revive_rejected),
        ("P137 only an order from before", forget_order),
        ("P138 userFills has no gap", lose_message),
        (
            "P161 a statement leads",
            lambda: middle(
                [it for it in R["commands"] if it["words"][0] == "statement" and not it["code"]]
            )["rows"][-1].update(equity="1"),
        ),
        ("P162 custody", lambda: R["commands"][-1]["rows"].pop(3)),
        (
            "B2 P20 a boundary",
            lambda: R["status"].append(
                (
                    0,
                    len(R["restores"]),
                    {
                        1: (
                            "follower",
                            [[next(iter(R["status"][-1][2].values()))[1][0][0], "0"]],
                            [],
                        )
                    },
                )
            ),
        ),
        ("B5 B8 P75 calls are numbered in log order", lambda: reorder(lambda it: of("queued", it))),
        ("B5 B8 P75 a call reads what", lambda: misread(76)),
        (
            "B4 P76 a call reads its boundary's storage|B4 B6 P76|P29|P75 P245|P92 P244",
            lambda: misread(92, 124, 44, 56, -12),
        ),
        (
            "B3 P73 a call's payments",
            lambda: rewrite(
                "transfer",
                lambda it: it.update(amount=it["amount"] + 1),
                lambda it: it["reason"] == {"program": probe},
            ),
        ),
        (
            "P73 a revert uses up",
            lambda: edit(
                lambda block, it: block & 1 and of("placed", it),
                lambda it: (it := of("placed", it)[0]).update(order_id=it["order_id"] // 2 * 2),
                None,
            ),
        ),
        (
            "P81 P244 P245",
            lambda: rewrite(
                "transfer",
                lambda it: it.update(amount=it["amount"] - 1),
                lambda it: it["reason"] == "gas" and it["amount"] > 100_000,
            ),
        ),
        (
            "P245 a wake-up",
            lambda: [
                it.update(wake=(it["wake"][0], it["wake"][1] + 1000, it["wake"][2]))
                for it in R["links"]
                if "wake" in it
            ],
        ),
        (
            "P243 P244",
            lambda: rewrite(
                "program_changed",
                lambda it: it.update(change="called_off"),
                lambda it: "queued" in it["change"],
                None,
            ),
        ),
        (
            "P243 a program has one|P244 no call",
            lambda: rewrite(
                "program_changed",
                lambda it: it.update(change={"queued": 10**6}),
                lambda it: "queued" in it["change"],
                None,
            ),
        ),
        (
            "P243 P244|P243 what is left",
            lambda: administer("set_account_status", lambda it: it.update(status="active")),
        ),
        ("P92 P243", lambda: reply("ownership", lambda it: it.update(upgrades=it["upgrades"] + 1))),
        (
            "P246 P255|P246 what is left",
            lambda: rewrite(
                "program_changed",
                lambda it: it["change"]["granted"].update(markets=[]),
                lambda it: "granted" in it["change"] and it["change"]["granted"],
                None,
            ),
        ),
        (
            "P217 takers match|P32 P217",
            lambda: reorder(held_orders),
        ),
        (
            "P217 a held order takes|P32 order ids rise|P32 a fill names",
            lambda: edit(
                lambda _, it: turn_of(it) and of("filled", it) and not of("placed", it),
                lambda it: turn_of(it).update(order_id=1),
                None,
            ),
        ),
        ("P217 a cancel beats", take_early),
        (
            "P218 what removes",
            lambda: edit(
                lambda _, it: (
                    list(map(lambda each: tag(each)[0], it["events"])) == ["placed", "held"]
                ),
                lambda it: it["events"].insert(1, {"cancelled": of("placed", it)[0]["order"]}),
                None,
            ),
        ),
        (
            "P32 P112",
            lambda: edit(
                lambda _, it: it["head"]["account"] == 2 and it["head"]["answer"],
                lambda it: it["head"]["answer"].update(
                    ordinal=999 - it["head"]["answer"]["ordinal"]
                ),
                None,
            ),
        ),
        (
            "P120 an event without",
            lambda: edit(
                lambda _, it: not it["head"]["answer"] and not turn_of(it) and of("removed", it),
                lambda it: it["events"].append("done"),
            ),
        ),
        (
            "P35 FilledSoFar is the sum",
            lambda: rewrite("filled_so_far", lambda it: it.update(lots=it["lots"] + 1)),
        ),
        (
            "P35 FilledSoFar follows|P35 FilledSoFar comes before a removal",
            lambda: rewrite(
                "filled_so_far",
                lambda it: it.update(removed=None if it["removed"] else "superseded"),
                pick=None,
            ),
        ),
        (
            "P35 FilledSoFar comes before newer",
            lambda: edit(
                lambda _, it: (
                    list(map(lambda each: tag(each)[0], it["events"][:2]))
                    == ["replaced", "filled_so_far"]
                ),
                lambda it: it["events"].insert(
                    1,
                    {
                        "filled": dict(
                            client_id=None,
                            market=0,
                            trade=10**6,
                            side="buy",
                            price=1,
                            lots=1,
                            lots_left=0,
                            kind="maker",
                            fee=0,
                            realised=0,
                            position=0,
                        )
                    },
                ),
            ),
        ),
        ("P43 a stop goes only", lambda: relabel("cancel_all", "reduce_only")),
        (
            "P213",
            lambda: (
                [
                    each.__setitem__(1, 11111)
                    for it in ops("set_prices")
                    if len(it) == 2
                    for each in it
                ],
                rewrite(
                    "marked",
                    lambda it: it[0].update(mark=11111),
                    lambda it: [each["market"] for each in it[:2]] == [0, 0],
                    None,
                ),
            ),
        ),
        (
            "P215 an exit fires|P215 exits close only|P215 exits go once",
            lambda: [it.update(entry=0) for it in ops("bracket")],
        ),
        (
            "P215 exits stay",
            lambda: relabel("cancel_all", "bracket") or relabel("dead_man", "bracket"),
        ),
        ("P219 a mass quote", lambda: [it["bids"].clear() for it in ops("quote")]),
        (
            "P220 protection|P220 no quote|P220 P221",
            lambda: rewrite("frozen", lambda it: it.update(market=0), pick=None),
        ),
        (
            "P221 a lease that ends",
            lambda: [it.update(within=1) for it in ops("cancel_on_disconnect")],
        ),
        ("P221 a lease that ends", keep_quotes),
        ("P221 a closed connection", hang_up),
        ("P50 P61", halt_deleveraging),
        (
            "B4 P218",
            lambda: edit(
                lambda _, it: turn_of(it) and len(of("filled", it)) > 1,
                lambda it: it["events"].insert(2, {"filled": of("filled", it)[-1]}),
            ),
        ),
        ("P218 an order is removed as", lambda: relabel_rejected("unfilled")),
        ("P218 an order is removed as", lambda: relabel_rejected({"rejected": "table_full"})),
        ("P218 an order is removed as", lambda: relabel("cancel_all", {"rejected": "expired"})),
        ("P218 each held", lambda: rewrite("held", lambda it: it.update(orders=it["orders"] + 1))),
        ("P218 a turn", lambda: rewrite("turn", lambda it: it["answer"]["id"].update(seq=10**6))),
        ("P26 a held order trades", lambda: [it.update(expires=1) for it in R["requests"]]),
        ("P26 a held order that has expired", expire_before_the_close),
        ("P233 a reversal calls", recover_nothing),
        (
            "P217 exactly",
            lambda: rewrite(
                "administered",
                lambda it: it.clear() or it.update(hold_takers=dict(market=0, holds=False)),
                lambda it: "set_upgrade_delay" in it,
            ),
        ),
        (
            "P131",
            lambda: rewrite(
                "placed",
                lambda it: it["order"].update(client_id=2**52),
                lambda it: it["order"]["client_id"] > 2**40,
                None,
            ),
        ),
        (
            "P233 the custody feed|P233 a debtor keeps",
            lambda: rewrite(
                "moved",
                lambda it: it["movement"]["funds"]["deposit"].update(amount=10**6 * M),
                lambda it: "deposit" in it["movement"]["funds"],
                None,
            ),
        ),
        ("P222", lambda: relabel("reduce_only", "disconnected")),
        (
            "P225 no money|P225 P226|P226 a status forbids|P226 a status is exact|P226 the operator's",
            lambda: administer("set_account_status", lambda it: it.update(status="frozen")),
        ),
        (
            "P225 P234",
            lambda: rewrite(
                "administered",
                lambda it: it.clear() or it.update(hold_withdrawals=dict(held=True)),
                lambda it: "set_upgrade_delay" in it,
            ),
        ),
        (
            "P226 only a restricted",
            lambda: administer("set_account_status", lambda it: it.update(status="active")),
        ),
        ("P228 a family|P228 only a master", lambda: R["setup"]["masters"].update({2: 1})),
        (
            "P230",
            lambda: rewrite(
                "transfer",
                lambda it: it.update(amount=it["amount"] * 2),
                lambda it: tag(it["reason"])[0] == "transfer" and it["amount"] > 0,
            ),
        ),
        ("P117 only a used", lambda: reject("transfer", "reference_in_use")),
        (
            "P232 P233",
            lambda: rewrite(
                "custody_step",
                lambda it: it.update(amount=it["amount"] + 1),
                lambda it: tag(it["step"])[0] != "reversed",
            ),
        ),
        ("P232 a pending request", lambda: reject("void_withdrawal", "not_pending")),
        (
            "P232 a request is confirmed",
            lambda: rewrite(
                "moved",
                lambda it: it.update(repeat=True),
                lambda it: "request_withdrawal" in it["movement"]["funds"],
                None,
            ),
        ),
        (
            "P232 P234 a withdrawal",
            lambda: administer("set_two_step_withdrawals", lambda it: it.update(on=not it["on"])),
        ),
        (
            "P232 P234 pending",
            lambda: [
                it["result"]["Ok"][1]["withdrawal_requests"].clear()
                for it in R["queries"]
                if "pending_withdrawals" in it["query"] and "Ok" in it["result"]
            ],
        ),
        (
            "P233 reversals",
            lambda: edit(
                lambda _, it: of("custody_step", it) and of("unrecovered", it),
                lambda it: next(each for each in it["events"] if "unrecovered" in each).update(
                    unrecovered=1
                ),
            ),
        ),
    ] + [
        ("P269 a master pays", pay_without_a_circle),
        (
            "P269 a restore keeps|P269 P270",
            lambda: edit(
                lambda _, it: (
                    not it["head"]["answer"]
                    and any("withdraw" in each["movement"]["funds"] for each in of("moved", it))
                ),
                lambda it: of("moved", it)[0]["movement"].update(funds={"withdraw": 1}),
                None,
            ),
        ),
        (
            "P269 a restore makes",
            lambda: edit(
                lambda _, it: (
                    not it["head"]["answer"]
                    and any("transfer" in each["movement"]["funds"] for each in of("moved", it))
                ),
                lambda it: of("moved", it)[0]["movement"].update(reference="w-0"),
                None,
            ),
        ),
        (
            "P269 the custody feed",
            lambda: edit(
                lambda _, it: not it["head"]["answer"] and of("unrecovered", it),
                lambda it: it.update(
                    events=[
                        {
                            "custody_step": dict(
                                account=1,
                                reference="w-0",
                                amount=1,
                                step={"requested": dict(destination="x")},
                            )
                        }
                    ]
                ),
            ),
        ),
    ] * bool(R["restores"])


def load():
    return collections.defaultdict(
        list, pickle.loads((Path(sys.argv[1]) / "record.pickle").read_bytes())
    )


def tamper(at):
    """Gives a forgery's rules, and those of them that have missed it. It runs in a process of its own."""
    before, (names, forge) = (
        {name: len(rows) for name, rows in FAILED.items()},
        forgeries(R := load())[at],
    )
    try:
        forge()
    except IndexError:
        return names, [f"{names} (this record has nothing to forge)"]
    judge(R)
    return names, [
        name
        for name in names.split("|")
        if not any(
            each.startswith(name) and len(rows) > before.get(each, 0)
            for each, rows in FAILED.items()
        )
    ]


def main():
    gc.disable()
    judge(R := load())
    if "--tamper" in sys.argv:
        chosen, missed = (
            [
                at
                for at, (names, _) in enumerate(forgeries(R))
                if sys.argv[-1] == "--tamper" or sys.argv[-1] in names
            ],
            [],
        )
        with multiprocessing.get_context("fork").Pool(3, maxtasksperchild=1) as pool:
            for names, blind in pool.imap(tamper, chosen):
                print(f"MISSED {'|'.join(blind)}" if blind else f"caught {names}", flush=True)
                missed += blind
        print(f"FAIL: missed {missed}" if missed else f"PASS: caught {len(chosen)} forgeries")
        sys.exit(bool(missed))
    for name in sorted(CHECKED):
        if name in FAILED or "--all" in sys.argv:
            print(f"{name}: {len(FAILED.get(name, []))} of {CHECKED[name]} failed")
            for detail in FAILED.get(name, [])[:3]:
                print("     ", str(detail)[:900])
    (Path(sys.argv[1]) / "verdict.json").write_text(
        json.dumps({name: (CHECKED[name], len(FAILED.get(name, []))) for name in CHECKED})
    )
    print(
        f"{'FAIL' if FAILED else 'PASS'}: {len(FAILED)} of {len(CHECKED)} rules broken; {len(R['requests'])} requests, {len(R['actions'])} actions, "
        f"{len(R['queries']) + len(R['reads'])} reads, {len(R['sockets'])} sockets, {len(R['faults'])} faults; it began at {R['notes'][0][0]:.2f}"
    )
    sys.exit(bool(FAILED))


if __name__ == "__main__":
    main()
