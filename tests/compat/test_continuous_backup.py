"""A continuous backup in a real S3-compatible server, with a drill and a failover from it."""

import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path

import pytest
from conftest import BINARY, Venue, eventually, freeze, hold_ports, running
from test_guards import buy, signed
from test_privacy import new_token
from test_records import run, s3_server, trade, use_s3
from test_rights import bound, command, send
from test_self_service import Customer
from trading import now

PLACE, RECORDS = "s3://venue/backup", "s3://venue/records"
MOVED = {"status": "ok", "response": {"type": "default"}}
Done = subprocess.CompletedProcess[str]


def kestrel(*words: str | Path) -> Done:
    return subprocess.run([BINARY, *words], capture_output=True, text=True, check=False)


def status(folder: Path) -> str:
    return kestrel("status", "--json", "--cluster", folder / "cluster.toml").stdout


def fills(folder: Path) -> int:
    words = (
        "records",
        "show",
        "1",
        "--kind",
        "fill",
        "--json",
        f"--key={folder}/keys/operator.key",
    )
    shown = eventually(lambda: kestrel(*words, "--cluster", folder / "cluster.toml").stdout, 120)
    return len([json.loads(it) for it in shown.splitlines()])


def shipped_moment(venue: Venue) -> str:
    """A time after all that has been acknowledged, once the backup has it."""
    time = datetime.fromtimestamp(venue.info(type="l2Book", coin="BTC")["time"] / 1e3 + 1, UTC)
    eventually(lambda: kestrel("verify", PLACE, "--at", str(time)).returncode == 0, 120)
    return str(time)


@contextmanager
def frozen(pid: int) -> Iterator[None]:
    freeze(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def child_with(argument: str) -> int:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            is_child = f"\nPPid:\t{os.getpid()}\n" in (process / "status").read_text()
            if is_child and argument in (process / "cmdline").read_text():
                return int(process.name)
    raise AssertionError(f"no child has {argument}")


def restore(folder: Path, replica: str, *flags: str) -> Done:
    own = ("--id", replica, "--data", str(folder / replica), *flags)
    return kestrel("restore", "--cluster", folder / "cluster.toml", "--from", PLACE, *own)


@contextmanager
def restored(
    folder: Path, flags: list[str], replica_flags: list[str], last_flags: Sequence[str] = ()
) -> Iterator[None]:
    with ExitStack() as stack, ThreadPoolExecutor(5) as pool:

        def start(*words: str | Path) -> None:
            node = subprocess.Popen([BINARY, *words, "--cluster", folder / "cluster.toml"])
            stack.callback(stack.enter_context(node).kill)

        for done in pool.map(lambda it: restore(folder, it, *flags), "12345"):
            assert done.returncode == 0, done.stderr
        for replica in "12345":
            own = last_flags if replica == "5" else ()
            start("replica", "--id", replica, "--data", folder / replica, *replica_flags, *own)
        start("gateway", "--id", "1")
        yield


def prepare_hosts(live: Path, standby: Path, drill: Path) -> None:
    """The venue's cluster and a new one, both with the venue's ports at another local address."""
    moved = (live / "cluster.toml").read_text().replace("127.0.0.1", "127.0.0.2")
    shutil.copytree(live / "keys", standby / "keys")
    (standby / "cluster.toml").write_text(moved)
    hosts = ("--replicas", ",".join(["127.0.0.2"] * 5), "--gateways", "127.0.0.2,127.0.0.2")
    assert kestrel("init", drill, *hosts).returncode == 0
    address, file = re.compile(r"127\.0\.0\.\d:\d+"), drill / "cluster.toml"
    free = iter(address.findall(moved))
    file.write_text(address.sub(lambda _: next(free), file.read_text()))


def test_it_outlasts_its_store_and_its_shipper_and_a_drill_and_then_starts_a_standby(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    address, standby, drill = use_s3(monkeypatch), tmp_path / "standby", tmp_path / "drill"
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    stores = ["--records", RECORDS, "--backup-to", PLACE]
    with s3_server(tmp_path, address) as bucket, ExitStack() as ports:
        bucket.make_bucket("venue")
        with running(tmp_path, *stores) as venue:
            hold_ports(venue.dir / "cluster.toml", ports)
            # The standby has no oracle.
            venue.let_marks_last()
            prepare_hosts(venue.dir, standby, drill)
            trade(venue, 1)
            token, key = new_token(venue, 0), venue.wallets[0]["private_key"]
            eventually(lambda: kestrel("verify", PLACE).returncode == 0, 120)

            with frozen(child_with(address)):
                eventually(lambda: "backup_behind" in status(venue.dir), 60)
                trade(venue, 2)
            eventually(lambda: "replicas" in (it := status(venue.dir)) and "backup_b" not in it, 90)

            named = eventually(lambda: re.search(r'"backup_shipper": ?(\d)', status(venue.dir)))
            with frozen(venue.pid(f"replica-{named[1]}")):
                trade(venue, 3)
                time = shipped_moment(venue)
            trade(venue, 4)

            assert "still runs" in restore(standby, "1").stderr
            assert "a cluster of its own" in restore(standby, "1", "--drill").stderr
            # The drill is wrongly given the venue's stores, and keys that can write them.
            assert "another venue" in restore(drill, "1", "--drill", *stores[:2]).stderr
            with restored(drill, ["--drill", "--at", time], stores[2:], last_flags=stores[:2]):
                assert fills(drill) == 3
                live_url, body = token["urls"][0], signed(key, buy("2000"), now())
                assert send(live_url.replace("127.0.0.1", "127.0.0.2"), body).status_code == 401
                assert send(live_url, body).json()["status"] == "ok"
                eventually(lambda: "backup of another cluster" in status(drill), 120)
                eventually(lambda: "another venue keeps its records" in status(drill), 120)
                trade(venue, 5)
                shipped_moment(venue)
            names = " ".join(str(it.object_name) for it in bucket.list_objects("venue", "", True))
            assert set(re.findall(r"backup/\S*histor(?:y-|ies/)(\d+)", names)) == {"0"}
            assert re.search(r"backup/\S*\.parquet", names) and "records_" not in status(venue.dir)
            assert len(set(re.findall(r"records/(\w+)/", names))) == 1
            assert fills(venue.dir) == 5

        with restored(standby, [], []):
            assert fills(standby) == 5
            moved = Venue(standby, [], [], standby, 0)
            run(moved, "admin price BTC 65000", "oracle")
            trade(moved, 6)


def test_no_money_leaves_twice_and_a_wallet_learns_what_a_restore_has_moved_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(globals(), "PLACE", str(tmp_path / "backup"))
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    standby = Venue(tmp_path / "standby", [], [], tmp_path, 0)
    with ExitStack() as stack:
        with running(tmp_path, "--backup-to", PLACE) as venue:
            hold_ports(venue.dir / "cluster.toml", stack)
            prepare_hosts(venue.dir, standby.dir, tmp_path / "drill")
            ann, bob = Customer(venue), Customer(venue)
            command(venue, "admin", "withdrawals", "two-step", "on")
            eventually(lambda: kestrel("verify", PLACE).returncode == 0, 120)
            time = shipped_moment(venue)
            deposit = ("admin", "deposit", ann.number, "20000", "--reference", "wire")
            command(venue, *deposit)
            terms = {"destination": bob.user, "amount": "20000"}
            transfer = bound(ann.key, {"type": "usdSend"} | terms, ann.opened["address"])
            request = bound(bob.key, {"type": "withdraw3"} | terms, bob.opened["address"])
            assert [send(ann.url, transfer).json(), send(bob.url, request).json()] == [MOVED] * 2
            never_sent = bound(ann.key, {"type": "usdSend"} | terms, ann.opened["address"])
            shipped_moment(venue)

        stack.enter_context(restored(standby.dir, ["--at", time], []))
        admin = ("admin", "--cluster", standby.dir / "cluster.toml", "withdrawals")
        eventually(lambda: kestrel(*admin, "pending").stdout, 120)
        url = re.sub("/t/.*", "", venue.url).replace("127.0.0.1", "127.0.0.2")
        assert eventually(lambda: send(url, request)).json() == MOVED
        assert send(url, transfer).json() == MOVED
        assert f"of it to account {bob.number}" in kestrel(*admin).stdout
        assert send(url, never_sent).status_code == 429
        command(standby, *deposit)
        assert eventually(lambda: send(url, transfer)).json() == MOVED
        assert kestrel(*admin, "release", "--accept-unknown").returncode == 0
        assert send(url, never_sent).status_code == 504
        confirmed = kestrel(*admin, "confirm", bob.number, f"{bob.user}-{request['nonce']}")
        assert confirmed.returncode == 0, confirmed.stderr
