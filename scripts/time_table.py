"""Runs a scenario, and prints where its time went. It needs Linux.

Usage: python scripts/time_table.py KESTREL SCENARIO [ARGUMENTS OF kestrel bench...]
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import median

# The parts of a replica's line for a block, in order.
PHASES = ["commit", "behind", "close", "publish"]
# Threads that use fewer cores than this are summed up as one row.
CORES_MIN = 0.3
# The share of the blocks that count as the slowest.
SLOWEST_SHARE = 0.1

Block = dict[str, float]


@dataclass
class Sample:
    at: float
    # Seconds by process, thread name and use.
    spent: defaultdict[tuple[str, str, str], float]
    sync_s: float
    written_bytes: int
    sent_bytes: int


def children(pid: int) -> list[Path]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [Path("/proc", child) for file in lists for child in file.read_text().split()]


def sample(kestrel: str, lead: int, cluster: Path) -> Sample:
    at, written = time.time(), 0
    spent: defaultdict[tuple[str, str, str], float] = defaultdict(float)
    for process in children(lead):
        kind = (process / "cmdline").read_text().split("\0")[1]
        written += int((process / "io").read_text().split("write_bytes:")[1].split()[0])
        for task in (process / "task").iterdir():
            try:
                name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                queued_ns = int((task / "schedstat").read_text().split()[1])
            except (FileNotFoundError, ProcessLookupError):
                continue
            name = re.sub(r"-\d+$", "", name)
            for use, ticks in zip(["user", "kernel"], fields.split()[11:13], strict=True):
                spent[kind, name, use] += int(ticks) / os.sysconf("SC_CLK_TCK")
            spent[kind, name, "queued"] += queued_ns / 1e9
    sent = int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])
    asked = [kestrel, "status", "--json", "--cluster", str(cluster)]
    status = json.loads(subprocess.run(asked, capture_output=True, check=False).stdout or "{}")
    replicas = [replica for _, replica in status.get("replicas", []) if replica]
    timings = (timing for replica in replicas for timing in replica["timings"])
    sync_s = sum(it["total_us"] for it in timings if it["stage"] == "log_sync") / 1e6
    return Sample(at, spent, sync_s / max(1, len(replicas)), written, sent)


def read_blocks(logs: Path, start: float, end: float) -> dict[int, dict[str, Block]]:
    """For each block and replica: its phases' lengths, and when each ended, in ms."""
    blocks: dict[int, dict[str, Block]] = defaultdict(dict)
    for log in logs.glob("replica-*.log"):
        for line in (json.loads(it) for it in log.read_text().splitlines() if "total_ms" in it):
            at = datetime.fromisoformat(line["timestamp"]).timestamp() * 1e3
            block = {phase: line[f"{phase}_ms"] for phase in PHASES}
            for phase in reversed(PHASES):
                block[f"{phase} ends"], at = at, at - block[phase]
            block |= {"logged ends": at, "late": line["late_ms"]}
            blocks[int(line["block"])][log.stem.removeprefix("replica-")] = block
    count = max(map(len, blocks.values()), default=0)
    whole = {number: it for number, it in blocks.items() if len(it) == count}
    return {number: it for number, it in whole.items() if start <= closed_at(it) / 1e3 <= end}


def closed_at(replicas: dict[str, Block]) -> float:
    """When the close was due, by the first replica that logged it."""
    first = min(replicas.values(), key=lambda it: it["logged ends"])
    return first["logged ends"] - first["late"]


def typical_and_slowest(values: list[float]) -> str:
    return f"{median(values):.1f}/{sorted(values)[(len(values) - 1) * 99 // 100]:.0f}"


def print_phases(blocks: list[dict[str, Block]]) -> None:
    print("ms from the close, p50/p99, until the 1st, 2nd, ... replica ended; its length")
    for phase in ["logged", *PHASES]:
        ends = [sorted(it[f"{phase} ends"] - closed_at(b) for it in b.values()) for b in blocks]
        cells = [typical_and_slowest(list(column)) for column in zip(*ends, strict=True)]
        lengths = [it[phase] for block in blocks for it in block.values() if phase in it]
        print(phase, *cells, f"; {typical_and_slowest(lengths)}" if lengths else "")


def print_last(blocks: dict[int, dict[str, Block]]) -> None:
    def last(number: int) -> tuple[float, str]:
        replicas = blocks[number]
        return max((it["publish ends"] - closed_at(replicas), id) for id, it in replicas.items())

    slowest = sorted(blocks, key=last)[-max(1, round(len(blocks) * SLOWEST_SHARE)) :]
    causes: Counter[str] = Counter()
    for number in slowest:
        replicas = blocks[number]
        own = replicas[last(number)[1]]
        lengths = {"logged": own["logged ends"] - closed_at(replicas)}
        lengths |= {phase: own[phase] for phase in PHASES}
        causes[max(lengths, key=lambda phase: lengths[phase])] += 1
    after_boundary = sum(number % 10 == 1 for number in slowest)
    print(f"slowest {len(slowest)} blocks: {after_boundary} follow a boundary;", end=" ")
    print(f"the last replica's longest phase {dict(causes)}")
    print("last, by replica:", dict(sorted(Counter(last(it)[1] for it in blocks).items())))


def print_threads(first: Sample, last: Sample) -> None:
    seconds, uses = last.at - first.at, ["user", "kernel", "queued"]
    rows: defaultdict[tuple[str, str], list[float]] = defaultdict(lambda: [0.0] * len(uses))
    for kind, name in sorted({key[:2] for key in last.spent}):
        keys = [(kind, name, use) for use in uses]
        cores = [(last.spent[key] - first.spent[key]) / seconds for key in keys]
        row = kind, name if sum(cores[:2]) >= CORES_MIN else "rest"
        rows[row] = [one + other for one, other in zip(rows[row], cores, strict=True)]
    print("cores in user code/in the kernel/waited for")
    for kind in sorted({kind for kind, _ in rows}):
        own = ((name, it) for (of, name), it in rows.items() if of == kind)
        print(kind, *(f"{name} " + "/".join(f"{x:.2f}" for x in it) for name, it in own), sep=", ")
    written, sent = last.written_bytes - first.written_bytes, last.sent_bytes - first.sent_bytes
    print(
        f"a log syncs {(last.sync_s - first.sync_s) / seconds:.0%} of the time;",
        f"{written / seconds / 1e6:.0f} MB/s to disk, {sent / seconds / 1e6:.0f} MB/s on loopback",
    )


def main(kestrel: str, *arguments: str) -> int:
    with tempfile.TemporaryDirectory() as scratch:
        venue, samples = Path(scratch, "venue"), []
        logging = os.environ | {"KESTREL_LOG": "info,kestrel_replica::publisher=debug"}
        command = [kestrel, "bench", *arguments, "--keep", str(venue)]
        with subprocess.Popen(command, env=logging, stderr=subprocess.PIPE, text=True) as bench:
            for line in bench.stderr or []:
                print(line, end="", file=sys.stderr)
                if began := re.search(r"running for ([\d.]+) s", line):
                    end = time.time() + float(began[1])
                    samples.append(sample(kestrel, bench.pid, venue / "cluster.toml"))
                    time.sleep(max(0, end - time.time()))
                    samples.append(sample(kestrel, bench.pid, venue / "cluster.toml"))
        if samples and (blocks := read_blocks(venue / "logs", samples[0].at, samples[1].at)):
            print_phases(list(blocks.values()))
            print_last(blocks)
            print_threads(*samples)
        return bench.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 2 else __doc__)
