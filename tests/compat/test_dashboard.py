"""A real Prometheus, with the example's settings, has data for every panel of the dashboard."""

import json
import re
import shutil
import subprocess
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pytest
import requests
from conftest import ROOT, Venue, eventually


@pytest.fixture
def prometheus(venue: Venue, tmp_path: Path) -> Iterator[str]:
    settings = (ROOT / "deploy/prometheus.yml").read_text().replace(": 5s", ": 2s")
    settings = settings.partition("  - job_name: kestrel-feeder")[0]
    targets = f"targets: ['{venue.url.split('/')[2]}']"
    (tmp_path / "prometheus.yml").write_text(re.sub(r"targets: .*", targets, settings))
    shutil.copy(ROOT / "deploy/alerts.yml", tmp_path)
    log = tmp_path / "log"
    flags = [
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        "--web.listen-address=127.0.0.1:0",
    ]
    with log.open("w") as errors:
        server = subprocess.Popen(["prometheus", *flags], cwd=tmp_path, stderr=errors)
    try:
        yield eventually(
            lambda: re.search(r'"Listening on".* address=(\S+)\s', log.read_text()), 60
        )[1]
    finally:
        server.kill()
        server.wait()


def has_data(prometheus: str, query: str) -> bool:
    # A venue without trouble has nothing above zero.
    query = query.replace("$__rate_interval", "1m").removesuffix(" > 0")
    reply = requests.get(f"http://{prometheus}/api/v1/query", {"query": query}, timeout=30)
    return reply.ok and bool(reply.json()["data"]["result"])


def test_every_panel_has_data(prometheus: str) -> None:
    for panel in json.loads((ROOT / "deploy/dashboard.json").read_text())["panels"]:
        for line in panel["targets"]:
            print(line["expr"])
            assert eventually(partial(has_data, prometheus, line["expr"]), 90)
