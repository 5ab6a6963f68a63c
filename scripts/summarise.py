"""Prints one line for each `kestrel bench` report, with the figures that the goals name.

Usage: python scripts/summarise.py REPORT.json...
"""

import json
import sys
from pathlib import Path

for path in map(Path, sys.argv[1:]):
    report = json.loads(path.read_text())
    ops, calls, waits = report["ops"], report["calls"], report["order_wait_ms"]
    recoveries = (
        f"level {it['level_after_s']:.1f}s x{it['replay_speed']:.1f}" for it in report["recoveries"]
    )
    print(
        path.stem,
        f"p50/99/99.9 {waits['p50']:.0f}/{waits['p99']:.1f}/{waits['p999']:.0f}",
        f"call {report['call_wait_ms']['p99']:.0f} gap {report['ack_gap_ms']:.0f}",
        f"slow {report['slow_block_cpu_ms']:.0f}",
        f"refused {ops['refused']}+{calls['refused']}",
        f"unanswered {ops['unanswered']}+{calls['unanswered']} rejected {ops['rejected']}",
        f"stolen {report['stolen_s']}s",
        f"violations {len(report['violations'])}",
        *recoveries,
    )
