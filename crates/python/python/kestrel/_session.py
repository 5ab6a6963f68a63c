"""A connection, its markets, and the two ways to wait for its tasks.

Every method of the package is written once, as a coroutine. In a blocking session it never
suspends, so `run_blocking` can run it without an event loop.
"""

import asyncio
import itertools
import json
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeAlias, TypeVar, cast

from ._forks import watch_forks
from ._native import Bell, Connection, Task, Turn
from ._wire import encode
from .errors import UnknownMarket, _from_failure
from .markets import Listing

T = TypeVar("T")

#: A request's task, or the work that gives it once a new market has been read.
Started: TypeAlias = Task | asyncio.Task[Task]

#: Python handles signals only between two waits.
_SIGNALS_EVERY = 0.05

watch_forks()


def run_blocking(coroutine: Coroutine[Any, Any, T]) -> T:
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return cast(T, stop.value)
    raise AssertionError("a blocking session never suspends")


class Session:
    """It blocks its thread while it waits."""

    def __init__(self) -> None:
        self.connection = Connection()
        self.listing = Listing()

    def start(self, send: Callable[[Turn, Listing], Task]) -> Started:
        """Gives a request its place now. If it names a new market, it waits there for that."""
        turn = self.connection.take_turn()
        try:
            return send(turn, self.listing)
        except UnknownMarket:
            return self._run(self._send_with_new_markets(turn, send), turn)
        except BaseException:
            turn.give_up()
            raise

    async def _send_with_new_markets(
        self, turn: Turn, send: Callable[[Turn, Listing], Task]
    ) -> Task:
        return send(turn, await self.read_markets())

    def _run(self, work: Coroutine[Any, Any, Task], turn: Turn) -> Started:
        try:
            return run_blocking(work)
        finally:
            turn.give_up()

    async def value(self, task: Started, timeout: float | None = None) -> Any:
        """A task's value, or its failure as an exception. An interrupted wait can be repeated."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        if not isinstance(task, Task):
            task = await asyncio.wait_for(asyncio.shield(task), timeout)
        while (outcome := task.outcome()) is None:
            left = deadline - time.monotonic()
            if not left > 0:
                raise TimeoutError(f"nothing came within {timeout} s")
            await self._pause(task, left)
        is_value, text = outcome
        if is_value:
            return json.loads(text)
        raise _from_failure(**json.loads(text))

    async def _pause(self, task: Task, seconds: float) -> None:
        task.wait(min(seconds, _SIGNALS_EVERY))

    async def read_markets(self) -> Listing:
        _, reply = await self.value(self.connection.query(encode("markets")))
        self.listing = listing = Listing(reply["markets"])
        return listing

    async def with_markets(self, use: Callable[[Listing], T]) -> T:
        """Reads the markets again if one is new."""
        try:
            return use(self.listing)
        except UnknownMarket:
            pass
        return use(await self.read_markets())

    def close(self) -> None:
        self.connection.close()


class AsyncSession(Session):
    """It belongs to the event loop that made it."""

    def __init__(self) -> None:
        super().__init__()
        self._loop = asyncio.get_running_loop()
        self._wakers = _Wakers(self._loop)

    def _run(self, work: Coroutine[Any, Any, Task], turn: Turn) -> Started:
        task = self._loop.create_task(work)
        # One that is cancelled before its first step runs no `finally`.
        task.add_done_callback(lambda _: turn.give_up())
        return task

    async def _pause(self, task: Task, seconds: float) -> None:
        if asyncio.get_running_loop() is not self._loop:
            raise RuntimeError("an AsyncClient works only in the event loop that connected it")
        await self._wakers.wait(task, seconds)


class _Wakers:
    """The coroutines that wait for tasks. The loop watches the bell only while there are any."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._bell = Bell()
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[None]] = {}

    async def wait(self, task: Task, seconds: float) -> None:
        if not self._waiting:
            self._loop.add_reader(self._bell.fileno(), self._hear)
        number = next(self._numbers)
        woken = self._waiting[number] = self._loop.create_future()
        timer = None if seconds == math.inf else self._loop.call_later(seconds, self._wake, number)
        try:
            task.ring_when_ready(self._bell, number)
            await woken
        finally:
            del self._waiting[number]
            if timer:
                timer.cancel()
            if not self._waiting:
                self._loop.remove_reader(self._bell.fileno())

    def _hear(self) -> None:
        for number in self._bell.take():
            self._wake(number)

    def _wake(self, number: int) -> None:
        woken = self._waiting.get(number)
        if woken and not woken.done():
            woken.set_result(None)
