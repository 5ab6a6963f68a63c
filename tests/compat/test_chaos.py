"""The promises as HTTP and WebSocket clients see them, while nodes fail beside native traffic.

KESTREL_CHAOS_SECONDS sets a longer run, and KESTREL_CHAOS_SEED the choice of actions and faults.
Faults wait for outcomes, not for times, so a slow machine only makes the run longer.
The same tests judge a second record, which `beside.py` makes during a benchmark's faults.
"""

import copy
import os
import pickle
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from random import Random
from typing import Any, cast

import chaos_clients as clients
import chaos_rules as rules
import pytest
from chaos_record import Action, Attempt, Record, Setting, of_kind
from chaos_run import read_the_end, recording
from conftest import BINARY, Venue, eventually, freeze, running

SECONDS = float(os.environ.get("KESTREL_CHAOS_SECONDS", 15))
SEED = int(os.environ.get("KESTREL_CHAOS_SEED", 1))
REPLICAS = [f"replica-{it}" for it in range(1, 6)]
GATEWAYS = ["gateway-1", "gateway-2"]
Rule = Callable[[Record], Iterator[str]]


def has_halted(pid: int) -> bool:
    try:
        stats = [it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/stat")]
    except (FileNotFoundError, ProcessLookupError):
        return False
    return all(it.rpartition(") ")[2][0] in "TZX" for it in stats)


class Faults:
    def __init__(self, venue: Venue, record: Record, random: Random) -> None:
        self.venue, self.record, self.random = venue, record, random
        self.killed: dict[str, int] = {}
        self.count = self.kills = 0

    def run(self) -> None:
        deadline, kinds = time.monotonic() + SECONDS, [self.leader, self.gateway, self.majority]
        while time.monotonic() < deadline:
            for kind in self.random.sample(kinds, len(kinds)):
                self.wait_for(lambda action: action.acknowledged, 40)
                kind()
                self.count += 1
        self.wait_for_restarts()
        self.wait_for(lambda action: action.acknowledged, 40)

    def wait_for(self, wanted: Callable[[Action], bool], count: int) -> None:
        start = len(self.record.actions)
        eventually(lambda: sum(map(wanted, self.record.actions[start:])) >= count, 120)

    def wait_for_restarts(self) -> None:
        eventually(lambda: all(self.venue.pid(n) != pid for n, pid in self.killed.items()), 60)

    @contextmanager
    def down(self, nodes: list[str]) -> Iterator[None]:
        """Kills or pauses each node. `up` starts the killed ones again within five seconds."""
        pids = {it: self.venue.pid(it) for it in nodes if self.venue.pid(it) != self.killed.get(it)}
        self.killed |= {node: pid for node, pid in pids.items() if self.random.random() < 0.5}
        paused = [pid for node, pid in pids.items() if self.killed.get(node) != pid]
        self.kills += len(pids) - len(paused)
        for pid in pids.values():
            os.kill(pid, signal.SIGSTOP if pid in paused else signal.SIGKILL)
        try:
            yield
        finally:
            for pid in paused:
                os.kill(pid, signal.SIGCONT)

    def leader(self) -> None:
        url = self.random.choice(self.venue.urls)
        leader = eventually(lambda: clients.ask([url], type="kestrelBoundaries")["leader"], 60)
        with self.down([f"replica-{leader}", self.random.choice(REPLICAS)]):
            time.sleep(self.random.uniform(0.1, 2))

    def gateway(self) -> None:
        with self.down([self.random.choice(GATEWAYS)]):
            time.sleep(self.random.uniform(0.1, 3))

    def majority(self) -> None:
        """Pauses three replicas until orders are refused, and then may kill them and others."""
        self.wait_for_restarts()
        nodes = self.random.sample(REPLICAS, self.random.randint(3, 5))
        pids = [self.venue.pid(it) for it in nodes[:3]]
        for pid in pids:
            freeze(pid)
        try:
            eventually(lambda: all(map(has_halted, pids)))
            start = time.time()
            self.wait_for(lambda action: action.refused, 10)
            self.record.outages.append((start, time.time()))
            with self.down(nodes):
                pass
        finally:
            for node, pid in zip(nodes, pids, strict=False):
                if self.killed.get(node) != pid:
                    os.kill(pid, signal.SIGCONT)


def record_on_up(scratch: Path) -> Record:
    random = Random(SEED)
    with running(scratch, "--traffic") as venue:
        lot, tick, step = Decimal("0.0001"), Decimal("0.01"), Decimal("0.1")
        record = Record(
            Setting(venue.urls, venue.wallets[1:], 11, 1, lot, tick, (2480, 2520), step)
        )
        faults = Faults(venue, record, random)
        with recording(record, random):
            faults.run()
        venue.command("admin", "halt", "ETH")
        read_the_end(record)
        # A node that stopped by itself would have been started again too.
        assert venue.output.read_text().count("Started again") == faults.kills
    print(f"\n{faults.count} faults, {record.summary()}")
    return record


def record_beside_load(scratch: Path) -> Record:
    saved, ready, here = scratch / "record", str(scratch / "ready"), Path(__file__).parent
    words = [sys.executable, str(here / "beside.py"), "--record", str(saved), "--ready", ready]
    beside = ["--beside", shlex.join(words), "--beside-ready", ready]
    subprocess.run([BINARY, "bench", here / "beside.toml", *beside], check=True)
    return cast(Record, pickle.loads(saved.read_bytes()))


def in_one_worker(make: Callable[[Path], Record]) -> object:
    """The tests of one record stay together, so that it is made once."""
    return pytest.param(make, marks=pytest.mark.xdist_group(make.__name__))


@pytest.fixture(
    scope="module", params=[in_one_worker(record_on_up), in_one_worker(record_beside_load)]
)
def record(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Record:
    return cast(Record, request.param(tmp_path_factory.mktemp("chaos")))


@pytest.mark.parametrize("rule", rules.RULES)
def test_the_promise_holds(record: Record, rule: Rule) -> None:
    assert list(rule(record))[:5] == []


def test_the_run_gave_every_rule_something_to_judge(record: Record) -> None:
    acknowledged = [it for it in record.actions if it.acknowledged]
    kinds = {it.signed["action"]["type"] for it in acknowledged}
    assert kinds == {"order", "modify", "cancel", "kestrelCall"}
    assert any(len(it.answers) > 1 for it in acknowledged)
    receipts = [it for account in record.accounts for it in record.events(account, "receipt")]
    assert {outcome for it in receipts for outcome in it["outcome"]} == {"Ok", "Err"}
    assert record.outages and record.reads and record.hashes and all(record.followed.values())
    assert any(fills for _, fills in record.heard_fills)


def test_no_doubt_is_final_while_the_archive_is_whole(record: Record) -> None:
    assert [it for it in record.actions if it.past_recall] == []


def first_order(record: Record) -> Action:
    return next(it for it in record.actions if "'resting'" in str(it.answers))


def update_of(record: Record, action: Action) -> Any:
    head = dict(rules.answers(record))[action.account, action.nonce]["head"]
    return next(it for it in record.updates(action.account) if it["head"] == head)


def lose_an_order(record: Record) -> None:
    update_of(record, first_order(record))["events"].clear()


def run_an_order_twice(record: Record) -> None:
    action = first_order(record)
    record.history("account", action.account).append(
        {"item": {"update": update_of(record, action)}}
    )


def forget_a_fresh_answer(record: Record) -> None:
    first_order(record).attempts = [Attempt(0, 0, 504, "older than the archive's retention")]


def forget_an_answer_just_given(record: Record) -> None:
    attempts = first_order(record).attempts
    attempts.append(Attempt(attempts[0].sent, attempts[0].sent, 504, "retention"))


def forget_a_nonce_that_is_not_too_low(record: Record) -> None:
    last = record.actions[-1]
    attempts = [Attempt(time.time(), time.time(), 504, "retention")]
    record.actions.append(Action(last.account, last.signed | {"nonce": last.nonce + 1}, attempts))


def forget_an_old_answer_that_is_kept(record: Record) -> None:
    attempts = first_order(record).attempts
    attempts.append(Attempt(time.time() + 60, time.time() + 60, 504, "retention"))


def forget_a_low_nonce_while_the_archive_is_whole(record: Record) -> None:
    first = record.actions[0]
    attempts = [Attempt(time.time(), time.time(), 504, "retention")]
    record.actions.append(Action(first.account, first.signed | {"nonce": 1}, attempts))
    for nonce in range(2, 2 + rules.NONCES_KEPT):
        record.actions.append(Action(first.account, {"nonce": nonce}, [Attempt(0, 0, 200, None)]))
        update = {"head": {"answer": {"id": {"session": nonce}}}}
        item = {"item": {"update": update}, "block": {"time": 1}}
        record.history("account", first.account).append(item)


def never_settle_a_doubt(record: Record) -> None:
    first_order(record).attempts = [Attempt(0, 0, 504, "no answer in time")]


def refuse_what_ran(record: Record) -> None:
    first_order(record).attempts = [Attempt(0, 0, 503, None)]


def acknowledge_in_an_outage(record: Record) -> None:
    action, middle = first_order(record), sum(record.outages[0]) / 2
    action.attempts = [Attempt(middle, middle, 200, action.answers[0])]


def split_a_hash(record: Record) -> None:
    record.hashes.add((min(record.hashes)[0], "0x0"))


def keep_a_reverted_calls_money(record: Record) -> None:
    updates = (it for account in record.accounts for it in record.updates(account))
    receipts = (it for update in updates for it in of_kind(update, "receipt"))
    next(it for it in receipts if "Ok" in it["outcome"])["outcome"] = {"Err": "aborted"}


def skip_an_item(record: Record) -> None:
    del record.followed[record.setting.streams[1]][1]


def repeat_a_fill(record: Record) -> None:
    heard = next(fills for _, fills in record.heard_fills if fills)
    heard.append(heard[-1])


def show_a_dead_order(record: Record) -> None:
    record.holdings[0][1].append({"oid": 1, "limitPx": "1", "sz": "1"})


@pytest.mark.parametrize(
    ("rule", "spoil"),
    [
        (rules.durable, lose_an_order),
        (rules.at_most_once, run_an_order_twice),
        (rules.doubts, forget_a_fresh_answer),
        (rules.doubts, forget_an_answer_just_given),
        (rules.doubts, forget_a_nonce_that_is_not_too_low),
        (rules.doubts, forget_an_old_answer_that_is_kept),
        (rules.doubts, forget_a_low_nonce_while_the_archive_is_whole),
        (rules.doubts, never_settle_a_doubt),
        (rules.refusals, refuse_what_ran),
        (rules.majority, acknowledge_in_an_outage),
        (rules.agreement, split_a_hash),
        (rules.calls, keep_a_reverted_calls_money),
        (rules.streams, skip_an_item),
        (rules.fills, repeat_a_fill),
        (rules.reads, show_a_dead_order),
    ],
)
def test_the_rule_can_fail(record: Record, rule: Rule, spoil: Callable[[Record], None]) -> None:
    spoiled = copy.deepcopy(record)
    spoil(spoiled)
    assert any(rule(spoiled))
