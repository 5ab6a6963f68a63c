"""A command that is killed after it has printed its answer fails, and its line then withdraws again.

Trigger: `kestrel withdraw 7` gets SIGKILL between removing its note and exiting. A script that goes
by the exit code alone runs the line again. This is tried up to 40 times, since that moment is short.

Right: 7 leave the account.
With CONTROL=1 the line has a `--reference`.
Shows: its rerun took 14
"""

import signal
import subprocess

from venue import CONTROL, UNIT, Venue, Wrong, check


def case(venue: Venue) -> str:
    trader = venue.trader(10_000)
    for attempt in range(1, 41):
        line = ["withdraw", "7", *(["--reference", f"wire-{attempt}"] if CONTROL else [])]
        before = int(trader.account()["collateral"])
        command = subprocess.Popen(
            [venue.binary, *line, "--cluster", venue.file, "--key", trader.key],
            stdout=subprocess.PIPE,
        )
        assert command.stdout and command.stdout.readline(), "the withdrawal printed nothing"
        while any(venue.dir.glob("unsettled-*")) and command.poll() is None:
            pass
        command.kill()
        if command.wait() != -signal.SIGKILL:
            continue
        trader.cli(*line)
        if (left := (before - int(trader.account()["collateral"])) / UNIT) != 7:
            raise Wrong(f"at try {attempt}, a killed withdrawal of 7 and its rerun took {left}")
    return "no rerun withdrew again"


check(case)
