"""Requests that are under way."""

import time
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from ._session import AsyncSession, Session, Started, run_blocking
from .errors import InDoubt, ReadFailed, SessionEnded, Unreachable, _InDoubtSoFar
from .markets import Listing

T = TypeVar("T")


class AsyncPending(Generic[T]):
    """A request that has been sent. It goes on whether or not anybody waits for it."""

    def __init__(self, session: Session, task: Started, read: Callable[[Any, Listing], T]) -> None:
        self._session, self._task, self._read = session, task, read
        self._has_doubted = False

    async def result(self, timeout: float | None = None) -> T:
        """Its answer. After `InDoubt`, another wait lasts until the venue is back."""
        began = time.monotonic()
        try:
            answer = await self._session.value(self._task, timeout)
        except _InDoubtSoFar as doubt:
            if self._has_doubted:
                return await self.result(timeout and max(timeout - (time.monotonic() - began), 0))
            raise self._doubt(str(doubt), doubt.reason) from None
        except TimeoutError as late:
            raise self._doubt(f"in doubt: {late}", "timed_out") from None
        try:
            return await self._session.with_markets(lambda it: self._read(answer, it))
        except (ReadFailed, Unreachable, SessionEnded) as error:
            # The request ran, so this must not look like an error after which to send it anew.
            unread = self._doubt(f"its answer names a new market, and {error}", error.reason)
            if isinstance(error, SessionEnded):
                unread.pending = None
            raise unread from error

    def _doubt(self, message: str, reason: str) -> InDoubt:
        self._has_doubted = True
        doubt = InDoubt(message, reason)
        doubt.pending = self if isinstance(self._session, AsyncSession) else Pending(self)
        return doubt


class Pending(Generic[T]):
    """A request that has been sent. It goes on whether or not anybody waits for it."""

    def __init__(self, inner: AsyncPending[T]) -> None:
        self._inner = inner

    def result(self, timeout: float | None = None) -> T:
        """Its answer. After `InDoubt`, another wait lasts until the venue is back."""
        return run_blocking(self._inner.result(timeout))
