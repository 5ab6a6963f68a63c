"""The real QuickFIX, over TLS and with the settings that `kestrel fix` writes, through failures.

It is Debian's libquickfix-dev, which checks every message against the shipped dictionary.
"""

import os
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path

import pytest
from conftest import ROOT, Venue, eventually, running
from fix_client import COPY, ORDERS, Message, is_passing, now, order, parse

PATIENCE = 120
ROUND = 15


class Engine:
    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self.process = process
        self.heard: dict[str, list[Message]] = {ORDERS: [], COPY: []}
        self.logons: Counter[str] = Counter()
        self.troubles_met = 0
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        for line in self.process.stdout or []:
            session, text = line.strip().split(" ", 1)
            # QuickFIX also prints each certificate that it checks.
            if session in self.heard:
                self.logons[session] += text == "logon"
                self.heard[session] += filter(None, [parse(text)])

    def send(self, text: str) -> None:
        print(text, file=self.process.stdin, flush=True)

    def answers(self, tag: int, name: str) -> list[Message]:
        named = (it for it in self.heard[ORDERS][:] if it.get(tag) == name)
        return [it for it in named if not is_passing(it.get(58, ""))]

    def troubles(self) -> int:
        refusals = sum(is_passing(it.get(58, "")) for it in self.heard[ORDERS][:])
        return self.logons[ORDERS] + refusals

    def settle(self, requests: dict[str, str], tag: int = 11, again: str = "97=Y|") -> None:
        """Sends again what has no answer, as a firm does after a logon or a passing refusal."""

        def are_answered() -> bool:
            troubles = self.troubles()
            left = [text for name, text in requests.items() if not self.answers(tag, name)]
            for text in left if troubles > self.troubles_met else []:
                self.send(text.replace("|", "|" + again, 1))
            self.troubles_met = troubles
            return not left

        eventually(are_answered, PATIENCE)

    def ask(self, text: str, tag: int = 11, again: str = "97=Y|") -> Message:
        name, self.troubles_met = parse(text)[tag], self.troubles()
        self.send(text)
        self.settle({name: text}, tag, again)
        return self.answers(tag, name)[0]

    def fills(self, session: str) -> list[tuple[str, ...]]:
        fills = (it for it in self.heard[session][:] if it.get(150) == "F")
        return [(it[17], it[37], it[32], it[31]) for it in fills]


@contextmanager
def engine(venue: Venue, folder: Path, to_midnight: int = 0) -> Iterator[Engine]:
    """With `to_midnight`, its day ends so many seconds after it starts."""
    pipe, settings = folder / "fix_pipe", folder / "quickfix.cfg"
    flags = ["-std=c++14", "-w", "-DHAVE_SSL=1", "-lquickfix", "-lssl", "-lcrypto"]
    subprocess.run(["g++", ROOT / "examples/fix_pipe.cpp", "-o", pipe, *flags], check=True)
    venue.run("fix", folder, "--key", venue.key(1))
    # A starved engine must not lose its quotes, or take a slow logon for none.
    text = settings.read_text().replace("CancelOnDisconnect=Y", "")
    more = "HeartBtInt=30\nLogonTimeout=60" + "\nUseLocalTime=Y" * bool(to_midnight)
    settings.write_text(text.replace("HeartBtInt=5", more))
    zone = time.strftime("LOCAL+%H:%M:%S", time.gmtime(time.time() + to_midnight))
    with subprocess.Popen(
        [pipe, settings],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=os.environ | {"TZ": zone},
    ) as process:
        try:
            yield Engine(process)
        finally:
            process.kill()


def test_each_order_runs_once_and_the_drop_copy_has_each_fill_once(tmp_path: Path) -> None:
    with running(tmp_path, "--no-oracle") as venue, engine(venue, tmp_path) as fix:
        venue.command("order", "sell", "1", "BTC", "65000")
        eventually(lambda: fix.logons[ORDERS] and fix.logons[COPY], PATIENCE)
        resting = fix.ask("35=D|" + order("resting", 1, "0.01", 60_000))[37]
        fix.ask("35=G|41=resting|" + order("moved", 1, "0.02", 60_001))

        # Account 2's home is the first gateway.
        def kill_gateway() -> None:
            venue.kill("gateway-1")

        for name, fault in (("leader", venue.kill_leader), ("gateway", kill_gateway)):
            names = [f"{name}-{it}" for it in range(ROUND)]
            orders = {it: f"35=D|{order(it, 1, '0.001', 65_000)}|59=3" for it in names}
            for at, text in enumerate(orders.values()):
                (fix.ask if at == 0 else fix.send)(text)
                if at == ROUND // 2:
                    fault()
            fix.settle(orders)
            # Even those that were answered.
            for text in orders.values():
                fix.send(text.replace("|", "|97=Y|", 1))
        assert fix.logons[ORDERS] > 1

        status = fix.ask("35=H|11=moved|790=status", 790)
        assert [status[it] for it in (11, 39, 44, 151)] == ["moved", "0", "60001", "0.02"]
        levels = "299=1|55=ETH|132=2900|133=3100|134=1|135=1|299=2|55=SOL|132=140|134=1"
        assert fix.ask(f"35=i|117=quote|296=1|302=1|304=2|295=2|{levels}", 117, "")[297] == "0"
        assert fix.ask("35=AF|584=all|585=7", 584)[911] == "4"
        assert fix.ask("35=x|320=markets|559=4", 320)[146] == "3"
        assert fix.ask(f"35=F|41=moved|11=cancel|60={now()}")[37] == resting
        assert fix.ask("35=F|41=never|11=late")[102] == "1"
        assert fix.ask("35=q|11=stop|530=7")[531] == "7"
        eventually(lambda: sum(it.get(150) == "4" for it in fix.heard[COPY][:]) == 4, PATIENCE)

        eventually(lambda: sum(it.get(150) == "4" for it in fix.heard[ORDERS][:]) == 4, PATIENCE)
        venue.urls.reverse()
        query = {"type": "clearinghouseState", "user": venue.wallets[1]["address"]}
        state = eventually(lambda: venue.post("/info", query), PATIENCE).json()
        assert Decimal(state["assetPositions"][0]["position"]["szi"]) == Decimal("0.002") * ROUND
        assert len(set(fix.fills(COPY))) == 2 * ROUND
        assert fix.fills(ORDERS) == fix.fills(COPY) and len(fix.fills(COPY)) == 2 * ROUND
        assert not [it for it in fix.heard[ORDERS] + fix.heard[COPY] if it[35] == "3"]


def test_quickfix_stays_logged_on_through_midnight(tmp_path: Path) -> None:
    with running(tmp_path, "--no-oracle") as venue, engine(venue, tmp_path, 30) as fix:
        midnight = time.monotonic() + 30
        eventually(lambda: fix.logons[ORDERS], PATIENCE)
        if time.monotonic() > midnight - 2:
            pytest.skip("the host stalled, and it did not log on before midnight")
        time.sleep(midnight + 2 - time.monotonic())
        fix.ask("35=D|" + order("next-day", 1, "0.01", 60_000))
        logouts = [it for it in fix.heard[ORDERS] if it[35] == "5"]
        # Only the gateway may have ended a session, and it says why.
        assert all(is_passing(it[58]) for it in logouts)
        assert fix.logons[ORDERS] <= 1 + len(logouts)
