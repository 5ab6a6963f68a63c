"""Each known issue, as a script that is expected to show it.

A script starts its own venue. It exits with 0 if the right result holds, with 1 if the bug shows,
and with 2 if it could not be tried, which fails the test. So does any wrong result but the one
whose words its docstring gives after `Shows: `.

When a bug is fixed, give it a test in the other suites and remove its script.
"""

import os
import queue
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
BINARY = os.environ.get("KESTREL_BINARY", str(HERE.parents[1] / "target/release/kestrel"))
SCRIPTS = sorted(
    path.stem
    for path in HERE.glob("*.py")
    if path.stem not in ("test_known", "venue") and not path.stem.endswith("_tools")
)
# These show their bug only if they win a race or the host is slow, so a pass proves nothing.
RACES = {
    "cancelled_orders_block_the_book",
    "expired_order_runs_after_outage",
    "long_call_holds_up_matching",
    "killed_after_its_answer",
}
AT_ONCE = max(1, len(os.sched_getaffinity(0)) // 6)
# Above the ports of local clusters, and below those of outgoing connections.
FIRST_PORT, PORTS_EACH = 30_000, 500
SECONDS_MAX = 600

Runs = dict[str, Future[tuple[int, str]]]


class BugShows(Exception):
    """The script ran to its end, and got the wrong result that it is about."""


def run(name: str, ports: queue.Queue[int]) -> tuple[int, str]:
    first = ports.get()
    process = subprocess.Popen(
        [sys.executable, "-B", HERE / f"{name}.py"],
        env={**os.environ, "KESTREL": BINARY, "PORTS": str(first)},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    )
    try:
        said = process.communicate(timeout=SECONDS_MAX)[0]
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        said = process.communicate()[0]
    ports.put(first)
    return process.returncode, said


@pytest.fixture(scope="module")
def runs(request: pytest.FixtureRequest) -> Iterator[Runs]:
    """Starts the scripts of all chosen tests, a few at a time."""
    ports: queue.Queue[int] = queue.Queue()
    for slot in range(min(AT_ONCE, 5)):
        ports.put(FIRST_PORT + slot * PORTS_EACH)
    chosen = {item.name for item in request.session.items}
    with ThreadPoolExecutor(ports.qsize()) as pool:
        names = [name for name in SCRIPTS if f"test_known_bug[{name}]" in chosen]
        yield {name: pool.submit(run, name, ports) for name in names}


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=pytest.mark.xfail(raises=BugShows, strict=name not in RACES))
        for name in SCRIPTS
    ],
)
def test_known_bug(name: str, runs: Runs) -> None:
    code, said = runs[name].result()
    sign = re.search(r"^Shows: (.+)", (HERE / f"{name}.py").read_text(), re.MULTILINE)
    assert sign, "its docstring does not say how the bug shows"
    if code == 1 and sign[1] in said.partition(f"FAIL {name}:")[2]:
        raise BugShows(said)
    assert code == 0, said
