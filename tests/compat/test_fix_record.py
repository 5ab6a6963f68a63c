"""A firm trades over FIX while connections fail and the archive ages. Its record is then checked.

It resumes as the manual says, and also sends again what has long been answered.
`SEEDS=20` runs more.
"""

import itertools
import os
import random
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field, replace
from decimal import Decimal
from functools import partial

import pytest
from conftest import Venue, eventually, running
from fix_client import Fix, Message, Session, is_passing, order, parse
from test_makers import frozen

pytestmark = pytest.mark.xdist_group("fix-record")

FIRM, SELLER, FILLER = 1, 2, 3
FAULTS = ["unread", "gateway", "leader"]
BURST, BIDS = 40, 4


@dataclass
class Record:
    heard: list[Message] = field(default_factory=list)
    """In all connections."""
    position: Decimal = Decimal(0)
    prices: list[Decimal] = field(default_factory=list)
    """Of the live orders at the end. These two are read over HTTP."""
    wanted: list[Decimal] = field(default_factory=list)
    """Those of each bid's last replace."""


def broken_rules(record: Record) -> set[str]:
    reports = [it for it in record.heard if it[35] == "8" and it[150] not in "I8"]
    news = Counter(it[11] for it in reports if it[150] == "0")
    fills = [it for it in reports if it[150] == "F"]
    names: dict[str, str] = {}
    keeps_names = True
    for it in reports:
        keeps_names &= names.setdefault(it[37], it[11]) == it[11] or it[150] in "45"
        names[it[37]] = it[11]
    rules = {
        "each report comes once": len({it[17] for it in reports}) == len(reports),
        "each order runs once": set(news.values()) == {1},
        "the fills are the position": sum(Decimal(it[32]) for it in fills) == record.position,
        "an order goes by its last name": keeps_names,
        "no live order is unknown": not any(it.get(102) == "1" for it in record.heard),
        "each bid is where it was last asked to be": record.prices == record.wanted,
    }
    return {name for name, holds in rules.items() if not holds}


class Firm:
    def __init__(self, venue: Venue, rng: random.Random) -> None:
        self.venue, self.rng, self.gateway, self.record = venue, rng, 1, Record()
        self.session = Session(lambda: Fix(venue, gateway=self.gateway), venue.key(FIRM))
        self.names = (f"n{it}" for it in itertools.count())
        self.unanswered: list[tuple[str, str]] = []
        self.purchases: list[str] = []
        self.bids = {next(self.names): 60_000 for _ in range(BIDS)}
        for name, price in self.bids.items():
            self.send("D", order(name, 1, "0.01", price))
        self.settle()

    def send(self, kind: str, body: str) -> None:
        self.unanswered.append((kind, body))
        with suppress(ConnectionError):
            self.session.fix.send(kind, body)

    def trade(self) -> None:
        for _ in range(BURST // 2):
            name = next(self.names)
            if self.rng.random() < 0.7:
                self.purchases.append(order(name, 1, "0.001", 65_000) + "|59=3")
                self.send("D", self.purchases[-1])
            else:
                old = self.rng.choice(list(self.bids))
                self.bids[name] = self.bids.pop(old) + self.rng.randrange(1, 9)
                self.send("G", f"41={old}|" + order(name, 1, "0.01", self.bids[name]))

    def repeat(self) -> None:
        """Orders that have been answered, with the flag and without."""
        for body in self.rng.sample(self.purchases, min(10, len(self.purchases))):
            self.send("D", self.rng.choice(["", "97=Y|"]) + body)
        self.settle()

    def resend(self) -> None:
        requests, self.unanswered = self.unanswered, []
        for kind, body in requests:
            self.send(kind, "97=Y|" + body.removeprefix("97=Y|"))

    def settle(self) -> None:
        """Reads until all is answered. The answer to a last request shows that nothing is left."""
        while True:
            last = next(self.names)
            self.session.fix.send("q", f"11={last}|530=1|55=SOL")
            while (message := self.session.read()) and message.get(11) != last:
                self.take(message)
            if message and message[531] != "0" and not self.unanswered:
                return
            self.resend()

    def take(self, message: Message) -> None:
        self.record.heard.append(message)
        if not is_passing(message.get(58, "")):
            self.unanswered = [it for it in self.unanswered if parse(it[1])[11] != message.get(11)]

    def fail_over(self, fault: str) -> None:
        leader = (
            f"replica-{eventually(lambda: self.venue.info(type='kestrelBoundaries')['leader'])}"
        )
        nodes = {"unread": [], "gateway": [f"gateway-{self.gateway}"], "leader": [leader]}[fault]
        self.trade()
        with ExitStack() as stack:
            stack.enter_context(self.session.fix.socket)
            stack.enter_context(frozen(self.venue, *nodes))
            self.trade()
            self.gateway = 3 - self.gateway
            self.session.log_on()
            self.resend()
            self.settle()

    def finish(self) -> Record:
        user = self.venue.wallets[FIRM]["address"]
        self.venue.let_pass(0.5)
        state = self.venue.info(type="clearinghouseState", user=user)
        live = self.venue.info(type="openOrders", user=user)
        return replace(
            self.record,
            position=Decimal(state["assetPositions"][0]["position"]["szi"]),
            prices=sorted(Decimal(it["limitPx"]) for it in live),
            wanted=sorted(map(Decimal, self.bids.values())),
        )


def age_the_archive(venue: Venue, name: str) -> None:
    """Until it lacks all that has happened so far."""
    filler = Session(partial(Fix, venue), venue.key(FILLER))
    filler.ask("D", order(name, 1, "1", 100, "SOL") + "|59=3")
    for turn in range(2_000):
        entries = (f"299={it}|55=ETH|132={2_000 - 2 * it - turn % 2}|134=0.01" for it in range(400))
        filler.fix.send("i", "117=q|296=1|302=1|295=400|" + "|".join(entries))
        while (message := filler.read()) and message[35] != "b":
            pass
        if turn % 10 == 9 and "no such order" in filler.ask("H", f"11={name}").get(58, ""):
            return filler.fix.socket.close()
    pytest.fail("the archive did not age")


@pytest.fixture(scope="module", params=range(int(os.environ.get("SEEDS", "1"))))
def record(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Record:
    rng, folder = random.Random(request.param), tmp_path_factory.mktemp("venue")
    with running(folder, "--no-oracle", "--archive-mib", "1") as venue:
        Session(partial(Fix, venue), venue.key(SELLER)).ask("D", order("all", 2, "1", 65_000))
        firm = Firm(venue, rng)
        for fault in rng.sample(FAULTS, len(FAULTS)):
            firm.fail_over(fault)
            firm.repeat()
        firm.session.fix.socket.close()
        age_the_archive(venue, "mark")
        firm.session.cursor = ""
        firm.session.log_on()
        firm.repeat()
        firm.trade()
        firm.settle()
        return firm.finish()


def test_the_record_breaks_no_rule(record: Record) -> None:
    assert broken_rules(record) == set()
    reasons = {it.get(103) for it in record.heard}
    assert {"6", "8"} <= reasons, "it must have met duplicates, and an archive that is too short"


def test_the_check_catches_an_order_that_ran_twice(record: Record) -> None:
    fill = next(it for it in record.heard if it.get(150) == "F")
    again = [it | {17: "x" + it[17]} for it in record.heard if it.get(37) == fill[37]]
    position = record.position + Decimal(fill[32])
    told = replace(record, heard=record.heard + again, position=position)
    assert broken_rules(told) == {"each order runs once"}
    assert broken_rules(replace(record, position=position)) == {"the fills are the position"}
