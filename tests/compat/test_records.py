"""DuckDB on the records of a real cluster, in folders and in a real S3-compatible server."""

import csv
import json
import os
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from decimal import Decimal
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import duckdb
import pandas
import pytest
import stalls
from conftest import BINARY, ROOT, Venue, eventually, free_port, running
from minio import Minio
from test_makers import frozen

MINIO = os.environ.get("MINIO_BINARY", str(ROOT / "target/ci/minio/bin/minio"))
KEY_ID, SECRET = "kestrel", "a secret for this test alone"
ATOM = Decimal("0.000001")
Row = tuple[Any, ...]


def run(venue: Venue, line: str, key: str = "operator") -> str:
    return venue.command(*line.split(), "--key", venue.dir / f"keys/{key}.key")


def lines(venue: Venue, line: str) -> list[Any]:
    return [json.loads(it) for it in run(venue, f"{line} --json").splitlines()]


def trade(venue: Venue, client_id: int) -> None:
    run(venue, f"order sell 0.013 BTC 65000 --id {client_id}", "account-1")
    run(venue, "order buy 0.013 BTC 65000", "account-2")


def database(folder: Path) -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.execute(f"CREATE VIEW records AS FROM '{folder}/**/*.parquet'")
    return connection


def has_block(names: list[str], block: int) -> bool:
    ends = {int(it[1]) for name in names if (it := re.search(r"-(\d+)\.parquet$", name))}
    return ends >= set(range(100, block + 100, 100))


def told(venue: Venue, accounts: range) -> tuple[list[Row], list[Row], int]:
    """The fills and the transfers in the accounts' streams, and a block after all of them."""
    fills, transfers, last = [], [], 0
    for account in accounts:
        for line in lines(venue, f"events {account} --after 0"):
            block, update = line["block"], line["item"]["update"]
            place = (account, update["head"]["seq"], block["id"]["number"], block["time"])
            last = max(last, block["id"]["number"])
            for event in (it for it in update["events"] if isinstance(it, dict)):
                if it := event.get("filled"):
                    terms = [it[name] for name in ("trade", "side", "price", "lots", "client_id")]
                    money = [int(it[name]) * ATOM for name in ("fee", "realised")]
                    fills.append((*place, *terms, it["kind"], it["position"], *money))
                elif it := event.get("transfer"):
                    transfers.append((*place, int(it["amount"]) * ATOM))
    return sorted(fills), sorted(transfers), last


def assert_same(folder: Path, fills: list[Row], transfers: list[Row]) -> None:
    def rows(columns: str, condition: str) -> list[Row]:
        place = "account, update_seq, block, epoch_ms(time)"
        query = f"SELECT {place}, {columns} FROM records WHERE account IN (1, 2) AND {condition}"
        return sorted(records.sql(query).fetchall())

    records = database(folder)
    columns = "trade, side, price, lots, client_id, role, position, fee, amount"
    assert rows(columns, "kind = 'fill' AND account + counterparty = 3") == fills
    assert rows("amount", "kind != 'fill' AND amount IS NOT NULL") == transfers
    table = pandas.read_parquet(folder)
    assert table[table.kind == "fill"].fee.sum() == sum(it[-2] for it in fills)


def test_every_folder_has_what_clients_were_told_through_faults(tmp_path: Path) -> None:
    with running(tmp_path) as venue:
        run(venue, "admin limits --funding-interval-ms 1000")
        trade(venue, 2**64 - 1)
        run(venue, "order buy 1 BTC 67600 --id 5", "account-3")
        venue.kill_leader()
        eventually(lambda: lines(venue, "records show 1 --kind funding"))
        run(venue, "admin limits --funding-interval-ms 100000000000000")
        run(venue, "cancel 5", "account-3")
        trade(venue, 0)
        run(venue, "withdraw 12.5 --reference wire-7", "account-2")
        fills, transfers, last = told(venue, range(1, 3))
        assert len(fills) == 4 and len(transfers) >= 5

        for folder in (venue.dir / f"replica-{it}.records" for it in range(1, 6)):
            eventually(lambda: has_block([str(it) for it in folder.rglob("*")], last), 60)  # noqa: B023
            assert_same(folder, fills, transfers)

        (manual,) = re.findall(
            r"```sql\n(.*?)```", (ROOT / "docs/operators/records.md").read_text(), re.S
        )
        records = duckdb.connect(config={"autoinstall_known_extensions": False})
        volumes = records.execute(manual.replace("kestrel-data", str(venue.dir))).fetchall()
        assert [it[:4] for it in volumes] == [("BTC", 1, 2, 1690), ("BTC", 2, 1, 1690)]

        explained = lines(venue, "records explain BTC 2")[0]
        assert [(it["account"], it["fill"]["kind"]) for it in explained["parties"]] == [
            (1, "maker"),
            (2, "taker"),
        ]
        check_custody(venue)
        check_statement(venue)


def check_custody(venue: Venue) -> None:
    movements = lines(venue, "records custody")
    total = sum(int(it["event"]["custody"]["amount"]) for it in movements)
    assert total == int(lines(venue, "venue")[0]["net_deposits"])
    (last,) = lines(venue, f"records custody --after {movements[-2]['cursor']}")
    assert last["event"]["custody"] == {"account": 2, "amount": "-12500000", "reference": "wire-7"}
    for line, key in [("custody --after 1.1.7", "operator"), ("custody", "account-1")]:
        with pytest.raises(subprocess.CalledProcessError):
            run(venue, f"records {line}", key)


def check_statement(venue: Venue) -> None:
    rows = list(csv.DictReader(run(venue, "statement --csv", "account-2").splitlines()))
    opening, closing = (Decimal(it["equity"]) for it in (rows[0], rows[-1]))
    assert opening + sum(Decimal(it["change"]) for it in rows) == closing
    assert closing == int(lines(venue, "account 2")[0]["equity"]) * ATOM


def is_ready(address: str) -> bool:
    """MinIO listens before it serves, and tells clients that come then to sleep for a minute."""
    with suppress(OSError), closing(HTTPConnection(address, timeout=30)) as probe:
        probe.request("GET", "/minio/health/cluster")
        return probe.getresponse().status == 200
    return False


@contextmanager
def s3_server(folder: Path, address: str) -> Iterator[Minio]:
    settings = {"MINIO_ROOT_USER": KEY_ID, "MINIO_ROOT_PASSWORD": SECRET, "HOME": str(folder)}
    settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    command = [MINIO, "server", "--quiet", "--address", address, str(folder / "objects")]
    server = subprocess.Popen(command, env=settings)
    try:
        eventually(lambda: is_ready(address))
        yield Minio(address, access_key=KEY_ID, secret_key=SECRET, secure=False, region="us-east-1")
    finally:
        stalls.begin_faults()
        server.send_signal(signal.SIGKILL)
        server.wait()


def use_s3(monkeypatch: pytest.MonkeyPatch) -> str:
    """Points venues at a free local address for `s3_server`, and gives that."""
    address = f"127.0.0.1:{free_port()}"
    for name in [it for it in os.environ if it.startswith("AWS_") or it.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{address}")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
    return address


def test_replicas_share_a_bucket_and_catch_up_after_it_was_away(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    address = use_s3(monkeypatch)
    # Nothing accepts here, so a store that went through it would never be reached.
    proxy = socket.create_server(("127.0.0.1", 0))
    monkeypatch.setenv("HTTP_PROXY", f"http://127.0.0.1:{proxy.getsockname()[1]}")

    def status() -> str:
        words = [BINARY, "status", "--json", "--cluster", f"{venue.dir}/cluster.toml"]
        return subprocess.run(words, capture_output=True, text=True, check=False).stdout

    def is_recorded(block: int) -> bool:
        return has_block(names(), block) and "replicas" in (it := status()) and "records_" not in it

    def names() -> list[str]:
        return [str(it.object_name) for it in bucket.list_objects("venue", recursive=True)]

    with running(tmp_path, "--records", "s3://venue/kept") as venue:
        with s3_server(tmp_path, address) as bucket:
            bucket.make_bucket("venue")
            trade(venue, 1)
            eventually(lambda: is_recorded(100), 60)
        trade(venue, 2)
        eventually(lambda: "records_away" in status(), 60)

        with s3_server(tmp_path, address) as bucket:
            fills, transfers, last = told(venue, range(1, 3))
            eventually(lambda: is_recorded(last), 60)
            # The notes of the last seconds come and go meanwhile, and hold no records.
            for name in (it for it in names() if "/_recent-1/" not in it):
                bucket.fget_object("venue", name, str(tmp_path / "copy" / name))
            assert len(fills) == 4
            assert_same(tmp_path / "copy", fills, transfers)
            assert len(lines(venue, "records show 1 --kind fill")) == 2
            explained = run(venue, "records explain BTC 1 --records s3://venue/kept")
            assert re.search(r"account 1 +sold 0.013 BTC(.|\n)*account 2 +bought", explained)
            check_statement(venue)
            everybody = f"statement --all --out {tmp_path}/all --records s3://venue/kept"
            assert lines(venue, everybody)[0]["statements"] >= 8

            backup, restored = str(tmp_path / "backup"), str(tmp_path / "restored")
            data, file = f"{venue.dir}/replica-1", f"{venue.dir}/cluster.toml"
            subprocess.check_call([BINARY, "backup", "--data", data, "--to", backup])
            line = ["restore", "--cluster", file, "--id", "1", "--from", backup, "--data", restored]
            subprocess.check_call([BINARY, *line])
            assert_same(tmp_path / "restored.records", fills, transfers)
    with proxy, pytest.raises(BlockingIOError):
        proxy.setblocking(False)
        proxy.accept()


def test_the_obvious_query_is_right_after_too_early_a_restore_and_a_later_one(
    tmp_path: Path,
) -> None:
    script = ROOT / "crates/storage/records/tests/saved/restore.sh"
    subprocess.run([script, BINARY, tmp_path], check=True, timeout=600)
    folder = tmp_path / "kestrel-data/replica-1.records"
    bought = "SELECT lots FROM records WHERE side = 'buy' ORDER BY block"
    lots = [it[0] for it in database(folder).sql(bought).fetchall()]
    assert lots == [it * lots[0] for it in (1, 2, 4, 32)]
    table = pandas.read_parquet(folder)
    assert table[table.side == "buy"].lots.sum() == sum(lots)


def test_pandas_finds_every_column_in_a_store_that_an_earlier_release_began(tmp_path: Path) -> None:
    with running(tmp_path) as venue:
        trade(venue, 1)
        source = venue.dir / "replica-1.records"
        eventually(lambda: has_block([str(it) for it in source.rglob("*")], 200), 60)
        trade(venue, 2)
        last = told(venue, range(1, 3))[2]
        eventually(lambda: has_block([str(it) for it in source.rglob("*")], last), 60)
        # Without the replica's notes, nothing tells that the first file is of another run.
        store = tmp_path / "store"
        with frozen(venue, "replica-1"):
            shutil.copytree(source, store)
        data = f"{venue.dir}/replica-1"
        (old,) = (ROOT / "crates/storage/records/tests/saved/1").rglob("*.parquet")
        shutil.copy(old, next(store.rglob(old.name)))
        assert "order_id" not in pandas.read_parquet(store)
        os.truncate(f"{data}/archive/recorded", 0)
        line = ["backup", "--data", data, "--records", str(store), "--to", str(tmp_path / "backup")]
        subprocess.check_call([BINARY, *line])
    table = pandas.read_parquet(tmp_path / "backup/records")
    assert table[(table.client_id == 2) & (table.block > 200)].order_id.count() >= 1
    assert len(table) == len(pandas.read_parquet(store))


def test_a_backup_goes_to_a_bucket_and_comes_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    address, place = use_s3(monkeypatch), "s3://backups/monday"
    (tmp_path / "work").mkdir()

    def kestrel(*words: str) -> subprocess.CompletedProcess[str]:
        work = tmp_path / "work"
        env = os.environ | {"TMPDIR": str(work)}
        done = subprocess.run(
            [BINARY, *words], cwd=work, env=env, capture_output=True, text=True, check=False
        )
        assert not list(work.iterdir())
        return done

    def refusal(*words: str) -> str:
        done = kestrel(*words)
        assert done.returncode == 1
        return done.stderr

    with running(tmp_path) as venue, s3_server(tmp_path, address) as bucket:
        back_up = ("backup", "--data", f"{venue.dir}/replica-1", "--to", place)
        assert place in refusal(*back_up)
        bucket.make_bucket("backups")
        assert "there is no backup there" in refusal("verify", place)
        trade(venue, 1)
        fills, transfers, last = told(venue, range(1, 3))
        source = venue.dir / "replica-1.records"
        eventually(lambda: has_block([str(it) for it in source.rglob("*")], last), 60)
        # The replica's notes are copied as they are, so this makes a file that travels in pieces.
        with (venue.dir / "replica-1/archive/recorded").open("ab") as notes:
            notes.write(os.urandom(40 << 20))
        assert f"are in {place}/records" in kestrel(*back_up).stderr
        assert "it is not empty" in refusal(*back_up)
        verified = kestrel("verify", place)
        assert verified.returncode == 0

        names = [str(it.object_name) for it in bucket.list_objects("backups", recursive=True)]
        for name in names:
            bucket.fget_object("backups", name, str(tmp_path / name))
        copy = kestrel("verify", str(tmp_path / "monday"))
        assert (copy.returncode, copy.stdout) == (0, verified.stdout)
        assert_same(tmp_path / "monday/records", fills, transfers)

        restore = (
            "restore",
            "--cluster",
            f"{venue.dir}/cluster.toml",
            "--id",
            "1",
            "--from",
            place,
        )
        assert kestrel(*restore, "--data", str(tmp_path / "restored")).returncode == 0
        assert kestrel("verify", str(tmp_path / "restored")).stdout == verified.stdout
        assert_same(tmp_path / "restored.records", fills, transfers)

        for ending in (".seg", ".parquet", "_lineage.json"):
            name = next(it for it in names if it.endswith(ending))
            bucket.remove_object("backups", name)
            assert "it is not whole" in refusal("verify", place)
            assert "it is not whole" in refusal(*restore, "--data", str(tmp_path / "refused"))
            bucket.fput_object("backups", name, str(tmp_path / name))


def test_a_master_writes_its_familys_statements_with_its_own_key(
    venue: Venue, tmp_path: Path
) -> None:
    run(venue, "sub-account open hedge", "account-3")
    said = run(venue, f"statement --family --out {tmp_path}/family", "account-3")
    assert said.startswith("wrote 2 statements")
