"""Backups that meet in one bucket of a real S3-compatible server leave each other whole."""

import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from conftest import BINARY, Venue, running
from minio import Minio
from test_makers import frozen
from test_records import s3_server, use_s3


@dataclass
class Site:
    venue: Venue
    bucket: Minio

    def start(self, replica: int, prefix: str, *flags: str) -> subprocess.Popen[str]:
        data, place = f"{self.venue.dir}/replica-{replica}", f"s3://backups/{prefix}"
        words = [BINARY, "backup", "--data", data, "--to", place, *flags]
        return subprocess.Popen(words, stderr=subprocess.PIPE, text=True)

    def back_up(self, replica: int, prefix: str, *flags: str) -> tuple[int, str]:
        backup = self.start(replica, prefix, *flags)
        said = backup.communicate()[1]
        return backup.returncode, said

    def interrupt(self, replica: int, prefix: str) -> None:
        """A backup marks its place, and then waits for a block that cannot come."""
        with frozen(self.venue, f"replica-{replica}"), self.start(replica, prefix) as backup:
            while backup.poll() is None and not any(self.bucket.list_objects("backups", prefix)):
                pass
            backup.kill()
        assert not is_sound(prefix)


def is_sound(prefix: str) -> bool:
    return subprocess.call([BINARY, "verify", f"s3://backups/{prefix}"]) == 0


@pytest.fixture
def site(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
    address = use_s3(monkeypatch)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with running(tmp_path) as venue, s3_server(tmp_path, address) as bucket:
        bucket.make_bucket("backups")
        yield Site(venue, bucket)


@pytest.mark.parametrize("replicas", [(1, 2, 3), (1, 1, 1)])
def test_one_of_several_backups_to_one_place_passes_and_is_whole(
    site: Site, replicas: tuple[int, ...]
) -> None:
    backups = [site.start(it, "monday") for it in replicas]
    said = [it.communicate()[1] for it in backups]
    assert sorted(it.returncode for it in backups) == [0, 1, 1], said
    assert is_sound("monday")


def test_only_its_own_replica_goes_on_with_an_interrupted_backup(site: Site) -> None:
    site.interrupt(1, "monday")
    code, said = site.back_up(2, "monday")
    assert code == 1 and "a backup of replica 1" in said
    assert site.back_up(1, "monday")[0] == 0
    assert is_sound("monday")


def test_going_on_with_a_backup_spares_another_beneath_its_place(site: Site) -> None:
    site.interrupt(1, "week")
    assert site.back_up(1, "week/monday")[0] == 0
    assert site.back_up(1, "week")[0] == 0
    assert is_sound("week/monday") and is_sound("week")


def test_records_do_not_go_into_another_backup(site: Site) -> None:
    assert site.back_up(1, "monday")[0] == 0
    code, said = site.back_up(1, "tuesday", "--records-to", "s3://backups/monday/records")
    assert code == 1 and "is within a backup" in said
    assert is_sound("monday")
