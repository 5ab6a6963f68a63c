"""Requests that are under way."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

from ._native import Task
from ._session import AsyncSession, Session, run_blocking
from .errors import InDoubt, ReadFailed, SessionEnded, Unreachable, _InDoubtSoFar
from .markets import Listing

T = TypeVar("T")


class AsyncPending(Generic[T]):
    """A request that has been sent. It goes on whether or not anybody waits for it."""

    def __init__(self, session: Session, task: Task, read: Callable[[Any, Listing], T]) -> None:
        self._session, self._task, self._read = session, task, read

    async def result(self, timeout: float | None = None) -> T:
        """Its answer. After `InDoubt`, another wait lasts until the venue is back."""
        try:
            answer = await self._session.value(self._task, timeout)
        except _InDoubtSoFar as doubt:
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
