"""Items in order, with no gap or repeat, through any failover."""

from collections import deque
from collections.abc import Callable
from typing import Any, Generic, Self, TypeVar

from ._native import Feed, Task
from ._session import Session, run_blocking
from .errors import KestrelError
from .markets import Listing

T = TypeVar("T")
#: Gives an item, and the cursor after it.
Reader = Callable[[Any, Listing], tuple[T, str | None]]


class _Ended(Exception):
    """The stream is closed, or was not to follow and has no more."""


class AsyncStream(Generic[T]):
    """A stream for one reader. A wait that times out or is cancelled loses nothing."""

    def __init__(self, session: Session, feed: Feed, read: Reader[T], cursor: str | None) -> None:
        #: The place after the last item that you were given. Pass it as `after` to resume.
        self.cursor = cursor
        self._session, self._read = session, read
        self._feed: Feed | None = feed
        self._reading: Task | None = None
        self._rows: deque[Any] = deque()

    async def next(self, timeout: float | None = None) -> T | None:
        """The next item, or none if the time is up or the stream has ended."""
        try:
            return await self._next(timeout)
        except (TimeoutError, _Ended):
            return None

    def close(self) -> None:
        """Ends the stream, and any wait for it."""
        self._feed = None
        self._rows.clear()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        item = await self.next()
        if item is None:
            raise StopAsyncIteration
        return item

    async def _next(self, timeout: float | None) -> T:
        while not self._rows:
            await self._fetch(timeout)
        row = self._rows[0]
        item, self.cursor = await self._session.with_markets(lambda it: self._read(row, it))
        if self._rows:
            self._rows.popleft()
        return item

    async def _fetch(self, timeout: float | None) -> None:
        if self._feed is None:
            raise _Ended
        task = self._reading = self._reading or self._feed.read()
        try:
            rows = await self._session.value(task, timeout)
        except KestrelError:
            if self._feed is None:
                raise _Ended from None
            self._reading = None
            raise
        if not rows or self._feed is None:
            self.close()
        elif self._reading is task:
            self._reading = None
            self._rows.extend(rows)


class Stream(Generic[T]):
    """A stream for one reader. A wait that times out loses nothing."""

    def __init__(self, inner: AsyncStream[T]) -> None:
        self._inner = inner

    @property
    def cursor(self) -> str | None:
        """The place after the last item that you were given. Pass it as `after` to resume."""
        return self._inner.cursor

    def next(self, timeout: float | None = None) -> T | None:
        """The next item, or none if the time is up or the stream has ended."""
        return run_blocking(self._inner.next(timeout))

    def close(self) -> None:
        """Ends the stream, and any wait for it."""
        self._inner.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        item = self.next()
        if item is None:
            raise StopIteration
        return item
