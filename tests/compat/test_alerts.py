"""Each trouble and alarm of the manual fires one of the example's alerts, with no other sign."""

import json
import re
import subprocess
from pathlib import Path

from conftest import ROOT


def test_every_trouble_of_the_manual_fires_an_alert(tmp_path: Path) -> None:
    page = (ROOT / "docs/reference/alarms.md").read_text()
    tables = page.partition("## Troubles")[2].partition("\n## Alerts")[0]
    names = re.findall(r"`(\w+)`", " ".join(re.findall(r"^\|(.*?)\|", tables, re.MULTILINE)))
    assert {"no_leader", "rules_waiting", "unusable_file"} < set(names)
    cases = [
        {
            "name": name,
            "interval": "1m",
            "input_series": [
                {"series": 'up{job="kestrel"}', "values": "1x1500"},
                {"series": f'kestrel_trouble{{name="{name}"}}', "values": "1x1500"},
            ],
            "promql_expr_test": [
                {
                    "expr": 'count(ALERTS{alertstate="firing"})',
                    "eval_time": "25h" if name == "rules_waiting" else "2m",
                    "exp_samples": [{"labels": "{}", "value": 1}],
                }
            ],
        }
        for name in names
    ]
    file = tmp_path / "troubles.yml"
    file.write_text(json.dumps({"rule_files": [str(ROOT / "deploy/alerts.yml")], "tests": cases}))
    subprocess.run(["promtool", "test", "rules", file], check=True)
