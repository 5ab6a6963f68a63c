"""After crashes, partitions and lost disks, the permanent records equal what clients were told."""

import json
import shlex
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pytest
from chaos_permanent import breaches, compare, kinds_told
from conftest import BINARY, ROOT, eventually, hold_ports

REPLICAS = range(1, 6)
# The tests stay in one worker, so that their run is made once.
pytestmark = pytest.mark.xdist_group("permanent")


@dataclass
class Run:
    data: Path
    told: list[Path]

    def store(self, replica: int) -> Path:
        return self.data / f"replica-{replica}.records"

    def last_block_told(self) -> int:
        lines = (line for file in self.told for line in file.read_text().splitlines())
        return max(int(json.loads(line)["block"]["id"]["number"]) for line in lines)


def files(store: Path) -> list[Path]:
    return sorted(store.glob("**/*.parquet"))


def blocks_in(store: Path) -> int:
    return 100 * len(files(store))


@contextmanager
def restarted(data: Path, *flags: str) -> Iterator[None]:
    command: list[str | Path] = [BINARY, "replica", "--cluster", data / "cluster.toml", *flags]
    replicas = [
        subprocess.Popen([*command, "--id", str(it), "--data", data / f"replica-{it}"])
        for it in REPLICAS
    ]
    try:
        yield
    finally:
        for replica in replicas:
            replica.kill()
            replica.wait()


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Run]:
    scratch = tmp_path_factory.mktemp("permanent")
    history, native, http = scratch / "history", scratch / "native.json", scratch / "http.json"
    run = Run(scratch / "data", [native, http])
    beside = shlex.join([sys.executable, str(ROOT / "tests/compat/beside.py"), "--told", str(http)])
    options: list[str | Path] = ["--history", history, "--keep", run.data, "--beside", beside]
    bench: list[str | Path] = [BINARY, "bench", ROOT / "scenarios/chaos-records.toml", *options]
    with ExitStack() as held:
        with subprocess.Popen(bench) as process:
            eventually((run.data / "logs").exists, 120)
            hold_ports(run.data / "cluster.toml", held)
        assert process.returncode == 0
        subprocess.run([BINARY, "check", history, "--told", native], check=True)
        # The benchmark has killed its cluster, with the last blocks in no file yet.
        last = run.last_block_told()
        with restarted(run.data):
            eventually(lambda: all(blocks_in(run.store(it)) >= last for it in REPLICAS), 120)
    yield run
    shutil.rmtree(scratch)


@pytest.mark.parametrize("replica", REPLICAS)
def test_the_records_equal_what_clients_were_told(run: Run, replica: int, tmp_path: Path) -> None:
    database = compare(run.store(replica), run.told, tmp_path)
    assert list(breaches(database)) == []
    kinds = {"fill", "receipt", "gas", "program", "deposit", "custody", "action", "mark"}
    assert kinds <= kinds_told(database).keys()


Spoil = Callable[[Path], object]


def rewrite(query: str) -> Spoil:
    """Replaces a file by what a query makes of `rows`. `one` is a fill that a client was told."""

    def spoil(file: Path) -> None:
        with duckdb.connect() as database:
            database.execute("CREATE TABLE rows AS FROM read_parquet(?)", [str(file)])
            database.execute("""CREATE TABLE one AS FROM rows WHERE kind = 'fill'
                AND request IS NOT NULL ORDER BY ALL LIMIT 1""")
            database.sql(query).write_parquet(str(file))

    return spoil


def change(column: str) -> Spoil:
    return rewrite(f"FROM rows EXCEPT FROM one UNION ALL SELECT * REPLACE ({column}) FROM one")


@pytest.mark.parametrize(
    ("rule", "spoil"),
    [
        ("told but not recorded", rewrite("FROM rows EXCEPT FROM one")),
        ("told but not recorded", change("fee + 0.000001 AS fee")),
        ("told but not recorded", change("order_id + 1 AS order_id")),
        ("told but not recorded", change("'0x1' AS tag")),
        ("recorded but not told", change("item + 9999 AS item")),
        ("recorded twice", rewrite("FROM rows UNION ALL FROM one")),
        ("recorded twice", lambda file: shutil.copy(file, file.with_suffix(".again.parquet"))),
        ("a trade without two sides", change("counterparty + 1 AS counterparty")),
        ("a market with a gap", Path.unlink),
        ("a public trade that is not recorded", Path.unlink),
    ],
)
def test_a_spoilt_record_is_found(run: Run, rule: str, spoil: Spoil, tmp_path: Path) -> None:
    store = shutil.copytree(run.store(1), tmp_path / "store")
    spoil(max(files(store)[:-2], key=lambda it: it.stat().st_size))
    assert any(it.startswith(rule) for it in breaches(compare(store, run.told, tmp_path)))
