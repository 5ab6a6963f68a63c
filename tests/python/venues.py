"""The venue and the clients of these tests, which need the package to be installed."""

import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TypeVar

import kestrel
from conftest import Venue, running

T = TypeVar("T")
PATIENCE = 120


@contextmanager
def quiet_venue(scratch: Path) -> Iterator[Venue]:
    """Its marks never move or go stale."""
    with running(scratch, "--no-oracle") as venue:
        yield venue


def files(venue: Venue, key: int | str) -> tuple[Path, Path]:
    name = f"account-{key}" if isinstance(key, int) else key
    return venue.dir / "cluster.toml", venue.dir / f"keys/{name}.key"


def connect(venue: Venue, key: int | str, gateway: int | None = 1) -> kestrel.Client:
    """Clients share a gateway, since a read is only sure to show what its own has acknowledged."""
    return kestrel.Client.connect(*files(venue, key), gateway=gateway, timeout=PATIENCE)


def take(stream: kestrel.Stream[T]) -> T:
    item = stream.next(PATIENCE)
    assert item is not None
    return item


@contextmanager
def started(command: list[str]) -> Iterator[subprocess.Popen[str]]:
    """A process that hears Ctrl-C, although a background job's children inherit it as ignored."""
    hear = partial(signal.signal, signal.SIGINT, signal.SIG_DFL)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, preexec_fn=hear) as process:
        try:
            yield process
        finally:
            process.kill()
