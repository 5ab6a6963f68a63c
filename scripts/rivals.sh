#!/bin/bash
# Runs a scenario with one rival design, and prints one line: rivals.sh RIVAL SCENARIO [SECONDS]
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
python3 - "scenarios/$2.toml" "${3:-}" > "$work/scenario.toml" <<'PY'
import re, sys
text = open(sys.argv[1]).read()
if sys.argv[2]:
    text = re.sub(r"(?m)^duration_s.*\n", "", text)
    text += ("" if "[[phase]]" in text else "\n[[phase]]\n") + f"duration_s = {sys.argv[2]}\n"
print(text)
PY
KESTREL_RIVAL=$1 timeout 130 target/release/kestrel bench "$work/scenario.toml" --report "$work/report.json" > "$work/log" 2>&1 || true
python3 - "$1 $2" "$work/report.json" <<'PY' || tail -4 "$work/log"
import json, sys
r = json.load(open(sys.argv[2]))
waits = lambda w: "/".join(str(round(w[k] or 0)) for k in ("p50", "p99", "max"))
print(sys.argv[1], "order", waits(r["order_wait_ms"]), "refused", r["ops"]["refused"], "call", waits(r["call_wait_ms"]),
      r["calls"], "cpu", r["slow_block_cpu_ms"], "violations", len(r["violations"]),
      "settle", [(round(x["settle_ms_p50"]), round(x["settle_ms_max"])) for x in r["replicas"][:3]],
      "call p99 by second", [round((s["call_p99_ms"] or 0) / 1000, 1) for s in r["seconds"][::3]],
      "order", [round(s["order_p99_ms"] or 0) for s in r["seconds"][::3]])
PY
