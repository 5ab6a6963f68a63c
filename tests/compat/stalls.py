"""A busy host stalls a sound venue, which then rightly tells its clients to try again.

Until a test causes a fault of its own, its requests are sent again after that answer, as the manual
says. From its first fault on, it gets every answer as it comes.
"""

import re
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from threading import Event
from typing import Any, TypeVar
from unittest.mock import patch

import requests

T = TypeVar("T")
SECONDS_MAX = 60
WORDS = re.compile("no majority of replicas|no replica has caught up|the venue is overloaded")
is_without_faults = Event()


def begin_faults() -> None:
    is_without_faults.clear()


def wait_out(attempt: Callable[[], T], failure: Callable[[T], object]) -> T:
    """Gives the first outcome whose failure, if it has one, does not tell of a stall."""
    deadline = time.monotonic() + SECONDS_MAX
    while True:
        outcome = attempt()
        stall = WORDS.search(str(failure(outcome)))
        if not (stall and is_without_faults.is_set() and time.monotonic() < deadline):
            return outcome
        warnings.warn(f"sent again after: {stall[0]}", stacklevel=1)
        time.sleep(0.1)


@contextmanager
def waited_out() -> Iterator[None]:
    """The SDK and ccxt also send through `requests`."""
    send = requests.Session.send

    def send_patiently(*arguments: Any, **options: Any) -> requests.Response:
        return wait_out(
            lambda: send(*arguments, **options), lambda it: it.status_code >= 500 and it.text
        )

    is_without_faults.set()
    try:
        with patch.object(requests.Session, "send", send_patiently):
            yield
    finally:
        is_without_faults.clear()
