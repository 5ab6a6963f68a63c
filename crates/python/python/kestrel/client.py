"""The client for programs without `asyncio`."""

from collections.abc import Callable, Coroutine, Iterable
from functools import wraps
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._session import Session, run_blocking
from .async_client import AsyncClient, File
from .events import Result
from .operations import Operation
from .pending import Pending
from .streams import AsyncStream, Stream

P = ParamSpec("P")
T = TypeVar("T")


def _blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @wraps(method)
    def blocking(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return run_blocking(method(self._inner, *args, **kwargs))

    return blocking


def _blocking_stream(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, AsyncStream[T]]],
) -> Callable[Concatenate["Client", P], Stream[T]]:
    @wraps(method)
    def blocking(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Stream[T]:
        return Stream(run_blocking(method(self._inner, *args, **kwargs)))

    return blocking


class Client:
    """A session with a venue, which reconnects, resends and resumes its streams by itself.

    Threads may share it. It has the methods of `AsyncClient`, and blocks where those are awaited.
    """

    def __init__(self, inner: AsyncClient) -> None:
        """Use `connect`."""
        self._inner = inner
        #: The account that it acts as, or none for a guest.
        self.account_id = inner.account_id

    @classmethod
    def connect(
        cls,
        cluster: File,
        key: File | None = None,
        *,
        account: int | None = None,
        gateway: int | None = None,
        timeout: float = 10,
    ) -> Self:
        """Logs on, as `AsyncClient.connect` does."""
        logon = AsyncClient._log_on(Session(), cluster, key, account, gateway, timeout)
        return cls(run_blocking(logon))

    def close(self) -> None:
        """Ends the session, its lease and its streams. Unanswered requests stay in doubt."""
        self._inner.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def venue_time(self) -> int:
        """The venue's time, in milliseconds since 1970."""
        return self._inner.venue_time()

    def submit(
        self, operations: Iterable[Operation], *, expires_in: float | None = None
    ) -> Pending[list[Result]]:
        """Sends up to 1,000 operations without waiting, as `AsyncClient.submit` does."""
        return Pending(self._inner.submit(operations, expires_in=expires_in))

    send = _blocking(AsyncClient.send)
    run = _blocking(AsyncClient.run)
    place = _blocking(AsyncClient.place)
    modify = _blocking(AsyncClient.modify)
    cancel = _blocking(AsyncClient.cancel)
    cancel_all = _blocking(AsyncClient.cancel_all)
    quote = _blocking(AsyncClient.quote)
    cancel_on_disconnect = _blocking(AsyncClient.cancel_on_disconnect)
    call = _blocking(AsyncClient.call)

    kill = _blocking(AsyncClient.kill)
    lift = _blocking(AsyncClient.lift)
    set_firm_limits = _blocking(AsyncClient.set_firm_limits)
    firm_limits = _blocking(AsyncClient.firm_limits)

    query = _blocking(AsyncClient.query)
    markets = _blocking(AsyncClient.markets)
    market = _blocking(AsyncClient.market)
    book = _blocking(AsyncClient.book)
    account = _blocking(AsyncClient.account)
    orders = _blocking(AsyncClient.orders)
    dry_run = _blocking(AsyncClient.dry_run)
    status = _blocking(AsyncClient.status)
    control = _blocking(AsyncClient.control)

    updates = _blocking_stream(AsyncClient.updates)
    trades = _blocking_stream(AsyncClient.trades)
    book_updates = _blocking_stream(AsyncClient.book_updates)
    watch_marks = _blocking_stream(AsyncClient.watch_marks)
    watch_orders = _blocking_stream(AsyncClient.watch_orders)
    subscribe = _blocking_stream(AsyncClient.subscribe)
    blocks = _blocking_stream(AsyncClient.blocks)
    records = _blocking_stream(AsyncClient.records)

    move = _blocking(AsyncClient.move)
    open_account = _blocking(AsyncClient.open_account)
    deposit = _blocking(AsyncClient.deposit)
    withdraw = _blocking(AsyncClient.withdraw)
    pending_withdrawals = _blocking(AsyncClient.pending_withdrawals)
    confirm_withdrawal = _blocking(AsyncClient.confirm_withdrawal)
    void_withdrawal = _blocking(AsyncClient.void_withdrawal)
    movement = _blocking(AsyncClient.movement)
    custody = _blocking_stream(AsyncClient.custody)
