"""What a FIX session needs of a real venue: its key, the fence, the lease and the archive."""

import os
import re
import signal
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pytest
from conftest import Venue, freeze, running
from fix_client import COPY, CURSOR, ORDERS, Fix, LoggedOutError, Message, Session, greet, order

pytestmark = pytest.mark.xdist_group("fix")


@pytest.fixture(scope="module")
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    """Each test has its own accounts and market."""
    with running(tmp_path_factory.mktemp("venue"), "--no-oracle") as venue:
        yield venue


def number_in(answer: str, event: str) -> str:
    return str(re.findall(rf'"{event}": *(\d+)', answer)[0])


def session(venue: Venue, key: Path | str, target: str = ORDERS, **options: str) -> Session:
    return Session(partial(Fix, venue, target), key, **options)


def test_only_a_live_key_trades_and_each_of_its_logons_only_once(
    venue: Venue, tmp_path: Path
) -> None:
    owner, bot = venue.key(0), tmp_path / "bot.key"
    public = venue.command("key", "new", bot, "--account", "1").split()[-1]
    with pytest.raises(LoggedOutError, match="does not have this key"):
        session(venue, bot)
    added = number_in(venue.command("key", "add", public, "--key", owner, "--json"), "key_added")
    trading = session(venue, bot)
    with pytest.raises(LoggedOutError, match=r"SendingTime \(52\)"):
        greet(lambda: (Fix(venue, gateway=2), trading.last_logon))

    token = next(
        it for it in venue.command("token", "new", "--key", owner).split() if "-read-" in it
    )
    session(venue, token, COPY)
    with pytest.raises(LoggedOutError, match=r"Password \(554\)"):
        session(venue, token)
    secret = bot.read_text().split('"')[1]
    with pytest.raises(LoggedOutError, match="does not have this key"):
        session(venue, f"1-{secret}", COPY)

    venue.command("key", "revoke", added, "--key", owner)
    with pytest.raises(LoggedOutError, match="revoked|does not have this key"):
        trading.read_until(lambda _: False)


def test_an_order_that_a_frozen_gateway_holds_never_runs_after_the_next_logon(venue: Venue) -> None:
    maker, old = session(venue, venue.key(1)), session(venue, venue.key(2))
    maker.ask("D", order("offer", 2, "5", 3_000, "ETH"))
    ran, held = (order(name, 1, "1", 3_000, "ETH") + "|59=3" for name in ("ran", "held"))
    old.ask("D", ran)
    gateway = venue.pid("gateway-1")
    freeze(gateway)
    try:
        old.fix.send("D", held)
        new = Session(partial(Fix, venue, gateway=2), venue.key(2))
        assert new.ask("D", "97=Y|" + ran)[150] == "I"
        assert new.ask("D", ran, again="")[103] == "6"
        assert new.ask("D", "97=Y|" + held)[39] in "02"
    finally:
        os.kill(gateway, signal.SIGCONT)
    with pytest.raises(LoggedOutError):
        while True:
            old.fix.read()
    assert new.ask("D", order("last", 1, "5", 3_000, "ETH") + "|59=3")[39] in "04"
    assert new.ask("H", "11=last")[14] == "3"


def see_a_quote_pulled_before_the_lapse(copy: Session) -> None:
    """Only the time tells that from the lapse of a minute's lease, whose report is the same."""
    lapse = time.monotonic() + 55
    assert copy.read_until(lambda it: it[150] == "4")[-1][58] == "Disconnected"
    assert time.monotonic() < lapse


def test_a_disconnect_pulls_the_quotes_at_once(venue: Venue) -> None:
    copy = session(venue, venue.key(3), COPY)
    trading = session(venue, venue.key(3), more="|20001=Y|20002=60000")
    trading.ask("D", order("quote", 1, "0.01", 60_000))
    trading.fix.socket.close()
    see_a_quote_pulled_before_the_lapse(copy)


def test_a_logout_right_behind_the_logon_pulls_the_quotes_at_once(venue: Venue) -> None:
    def connect() -> tuple[Fix, bytes]:
        fix = Fix(venue, name="BRIEF")
        return fix, fix.logon(venue.key(3), "|20001=Y|20002=60000") + fix.frame("5", "")

    copy = session(venue, venue.key(3), COPY)
    session(venue, venue.key(3)).ask("D", order("left", 1, "0.01", 60_000))
    greet(connect)
    see_a_quote_pulled_before_the_lapse(copy)


def test_a_family_s_drop_copy_resumes_from_every_report(venue: Venue, tmp_path: Path) -> None:
    master, sub_key = venue.key(4), tmp_path / "sub.key"
    copy = session(venue, master, COPY)
    first_cursor = copy.cursor
    opened = venue.command("sub-account", "open", "desk", "--key", master, "--json")
    sub = number_in(opened, "account_opened")
    venue.command("sub-account", "deposit", sub, "10000", "--key", master)
    sub_key.write_text(master.read_text().replace("account = 5", f"account = {sub}"))
    own, desk, taker = (session(venue, it) for it in (master, sub_key, venue.key(5)))
    for name, maker in enumerate([own, desk, own]):
        maker.ask("D", order(str(name), 2, "1", 150 + name, "SOL"))
    taker.ask("D", order("sweep", 1, "2.5", 152, "SOL") + "|59=3")
    own.ask("q", "11=end|530=7")

    def told(session: Session, count: int) -> list[Message]:
        reports = [session.read_until(lambda _: True)[0] for _ in range(count)]
        assert len({it[17] for it in reports}) == count
        return reports

    def facts(reports: list[Message]) -> set[tuple[str, ...]]:
        return {tuple(it[tag] for tag in (17, 1, 11, 150, 39, 54, 38, 14, 151)) for it in reports}

    whole = told(copy, 7)
    assert sorted(it[1] for it in whole if it[150] == "F") == sorted(["5", "5", sub])
    for at, cursor in enumerate([first_cursor] + [it[CURSOR] for it in whole[:-1]]):
        resumed = session(venue, master, COPY, cursor=cursor)
        assert facts(told(resumed, 7 - at)) == facts(whole[at:])
    for cursor in ("1:0:6-1", "1:9:5-999999", whole[-1][CURSOR].replace("1:1", "1:", 1)):
        with pytest.raises(LoggedOutError, match=r"ResumeCursor \(20003\)"):
            session(venue, master, COPY, cursor=cursor)
