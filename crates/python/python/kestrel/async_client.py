"""The client for `asyncio`. The blocking one runs the same methods."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from os import PathLike
from typing import Any, Self, TypeAlias, TypeVar

from . import back_office
from ._native import Feed, Task, Turn
from ._session import AsyncSession, Session, Started
from ._wire import Raw, encode, milliseconds, not_text, variant
from .accounts import Account, account_of
from .back_office import CustodyEntry, Moved, Record, WithdrawalRequest
from .calls import Call, Receipt, receipt_of
from .errors import Rejected
from .events import Block, Order, Result, Update, block_of, order_of, results_of, update_of
from .firm_limits import FirmLimits, Keep, KillSwitch, SetFirmLimits, firm_limits_of
from .market_data import Book, Trade, book_of, trade_of
from .markets import Listing, Market, Number, Side, atoms
from .operations import (
    Cancel,
    CancelAll,
    Levels,
    Modify,
    Operation,
    Place,
    Quote,
    TimeInForce,
    new_client_id,
    raw_forms,
)
from .pending import AsyncPending
from .streams import AsyncStream
from .watches import Marks, OrderChanges, marks_of, order_changes_of

T = TypeVar("T")
File: TypeAlias = str | PathLike[str]

_VENUE = 0


class AsyncClient:
    """A session with a venue, which reconnects, resends and resumes its streams by itself."""

    def __init__(self, session: Session, key: Any) -> None:
        """Use `connect`."""
        self._session, self._connection = session, session.connection
        #: The account that it acts as, or none for a guest.
        self.account_id: int | None = key and key["account"]

    @classmethod
    async def connect(
        cls,
        cluster: File,
        key: File | None = None,
        *,
        account: int | None = None,
        gateway: int | None = None,
        timeout: float = 10,
    ) -> Self:
        """Logs on with a cluster file and a key file, or without a key to read public data.

        `account` names a sub-account to act as, and `gateway` the only one to use. `timeout` is
        how many seconds to wait for a gateway, and for each answer.
        """
        return await cls._log_on(AsyncSession(), cluster, key, account, gateway, timeout)

    @classmethod
    async def _log_on(
        cls,
        session: Session,
        cluster: File,
        key: File | None,
        account: int | None,
        gateway: int | None,
        timeout: float,
    ) -> Self:
        try:
            logon = session.connection.log_on(cluster, key, account, gateway, milliseconds(timeout))
            client = cls(session, await session.value(logon))
            await session.read_markets()
        except BaseException:
            session.close()
            raise
        return client

    def close(self) -> None:
        """Ends the session, its lease and its streams. Unanswered requests stay in doubt."""
        self._session.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def venue_time(self) -> int:
        """The venue's time, in milliseconds since 1970."""
        return self._connection.venue_time()

    # Requests

    def submit(
        self, operations: Iterable[Operation], *, expires_in: float | None = None
    ) -> AsyncPending[list[Result]]:
        """Sends up to 1,000 operations without waiting. Requests run in the order of these calls.

        They are rejected as `expired` if they have not run within `expires_in` seconds.
        """
        return AsyncPending(self._session, self._submit(operations, expires_in), results_of)

    async def send(
        self, operations: Iterable[Operation], *, expires_in: float | None = None
    ) -> list[Result]:
        """Sends a batch, and gives each operation's result. A rejection raises nothing."""
        return await self._request(list(operations), expires_in, lambda results: results)

    async def run(self, operation: Operation, *, expires_in: float | None = None) -> Result:
        """Runs any one operation, and raises `Rejected` if it is turned down."""
        return await self._request([operation], expires_in, lambda results: results[0].check())

    async def place(
        self,
        market: str,
        side: Side,
        size: Number,
        price: Number,
        *,
        tif: TimeInForce = "gtc",
        reduce_only: bool = False,
        client_id: int | None = None,
        expires_in: float | None = None,
    ) -> Result:
        """Places an order. The result has the `order` and its first `fills`."""
        name = new_client_id() if client_id is None else client_id
        order = Place(market, side, size, price, tif=tif, reduce_only=reduce_only, client_id=name)
        return await self.run(order, expires_in=expires_in)

    async def modify(
        self, order: Order, size: Number, price: Number, *, expires_in: float | None = None
    ) -> Result:
        """Gives an order a new open size and price, unless it is `gone`. It takes no liquidity.

        A stop or a take-profit may have fired since `order` was read.
        """
        wanted = Modify(order.market, order.side, size, price, client_id=order.client_id)
        wanted.tif, wanted.reduce_only = order.tif, order.reduce_only
        if order.stop is None and order.take_profit is None:
            return await self.run(wanted, expires_in=expires_in)
        # An order loses its trigger by firing, and never gets it back. So one of the two fits.
        waiting = replace(wanted, stop=order.stop, take_profit=order.take_profit)
        try:
            return await self.run(waiting, expires_in=expires_in)
        except Rejected as rejection:
            if rejection.reason != "setting_out_of_range":
                raise
        return await self.run(wanted, expires_in=expires_in)

    async def cancel(self, client_id: int) -> Result:
        """Cancels an order, unless it is `gone`."""
        return await self.run(Cancel(client_id))

    async def cancel_all(self, market: str | None = None) -> Result:
        """Cancels the account's orders in a market, or in all."""
        return await self.run(CancelAll(market))

    async def quote(
        self, market: str, bids: Levels = (), asks: Levels = (), *, expires_in: float | None = None
    ) -> Result:
        """Makes your quotes in a market these pairs of price and size, best first on each side.

        See the result's `rejections`.
        """
        return await self.run(Quote(market, bids, asks), expires_in=expires_in)

    async def cancel_on_disconnect(
        self, within: float | None = 3, markets: Sequence[str] = ()
    ) -> None:
        """Has your quotes pulled once this client ends, or is cut off for `within` seconds.

        It covers these markets, or else all. `None` ends the lease.
        """
        names = list(not_text(markets, "a list of markets"))

        def send(turn: Turn, listing: Listing) -> Task:
            ids = [listing.named(name).id for name in names]
            lease = None if within is None else {"within": milliseconds(within), "markets": ids}
            return turn.lease(encode(lease))

        await self._session.value(self._session.start(send))

    async def call(self, call: Call) -> Receipt:
        """Calls a program, and waits for its receipt. It raises `Reverted` if it had no effect."""
        task = self._session.start(lambda turn, _: turn.call(*call._encoded()))
        return await AsyncPending(self._session, task, receipt_of).result()

    # A firm's own controls

    async def kill(self, account: int | None = None) -> Result:
        """Blocks all your accounts, or one, and cancels their orders, triggers and queued calls.

        It takes an owner's or a risk key of the master.
        """
        return await self.run(KillSwitch(True, account))

    async def lift(self, account: int | None = None) -> Result:
        """Turns that switch off. An account stays blocked while its own or its family's is on."""
        return await self.run(KillSwitch(False, account))

    async def set_firm_limits(
        self,
        account: int | None = None,
        *,
        largest_order: Number | None | Keep = Keep.AS_IT_IS,
        largest_position: Number | None | Keep = Keep.AS_IT_IS,
        markets: Sequence[str] | None | Keep = Keep.AS_IT_IS,
    ) -> Result:
        """Changes the given limits of one account, or else of the family. `None` ends a limit."""
        change = SetFirmLimits(
            account, largest_order=largest_order, largest_position=largest_position, markets=markets
        )
        return await self.run(change)

    async def firm_limits(self) -> FirmLimits:
        """The kill switches and limits of your account, its sub-accounts and its family."""
        task = self._connection.query(encode({"firm_limits": self._or_own(None)}))
        return await self._read(task, lambda it, known: firm_limits_of(it[1]["firm_limits"], known))

    # Reads

    async def query(self, query: Raw) -> Any:
        """Asks any query as the protocol names it, and gives what the reply holds."""
        _, reply = await self._session.value(self._connection.query(encode(query)))
        return variant(reply)[1]

    async def markets(self) -> dict[str, Market]:
        """Every market, by name, as it is now."""
        return dict((await self._session.read_markets()).by_name)

    async def market(self, name: str) -> Market:
        """One market, as it is now."""
        return (await self._session.read_markets()).named(name)

    async def book(self, market: str, depth: int = 20) -> Book:
        """A book's best levels, best first."""
        query = {"book": {"market": await self._market_id(market), "depth": depth}}
        task = self._connection.query(encode(query))
        return await self._read(task, lambda it, known: book_of(block_of(it[0]), it[1], known))

    async def account(self, account: int | None = None) -> Account:
        """The money and positions of your account, or of another that you may read."""
        task = self._connection.query(encode({"account": self._or_own(account)}))
        return await self._read(task, lambda it, known: account_of(it[1]["account"], known))

    async def orders(self, account: int | None = None) -> list[Order]:
        """The live orders, oldest first."""
        task = self._connection.orders(self._or_own(account))
        return await self._read(task, lambda all, known: [order_of(it, known) for it in all])

    async def dry_run(self, call: Call) -> Receipt:
        """Runs a call alone and undoes it. It raises `Reverted` as `call` would."""
        return await self._read(self._connection.dry_run(*call._encoded()), receipt_of)

    async def status(self) -> Any:
        """The cluster, as a gateway sees it."""
        return await self._session.value(self._connection.status())

    async def control(self, control: Raw, replica: int | None = None) -> Any:
        """Gives an operator's command to a replica, or to the leader."""
        return await self._session.value(self._connection.control(encode(control), replica))

    # Streams

    async def updates(
        self, account: int | None = None, *, after: str | None = None
    ) -> AsyncStream[Update]:
        """All that happens to an account from now on, or after a cursor."""
        return await self._follow({"account": self._or_own(account)}, after, update_of)

    async def trades(self, market: str, *, after: str | None = None) -> AsyncStream[Trade]:
        """A market's trades from now on, or after a cursor."""
        return await self._follow({"trades": await self._market_id(market)}, after, trade_of)

    async def book_updates(self, market: str, *, after: str | None = None) -> AsyncStream[Book]:
        """The whole book unless there is a cursor, and then the changes to `apply` to it."""
        return await self._follow({"book": await self._market_id(market)}, after, book_of)

    async def watch_marks(self) -> AsyncStream[Marks]:
        """Every market's mark, and then those that change. A failover brings a new snapshot."""
        return await self._watch("marks", marks_of)

    async def watch_orders(self, market: str) -> AsyncStream[OrderChanges]:
        """Every order in a book, and then the changes. `apply` each item to an `OrderBook`."""
        return await self._watch({"orders": await self._market_id(market)}, order_changes_of)

    async def subscribe(
        self, stream: Raw, *, after: str | None = None
    ) -> AsyncStream[tuple[Block, Any]]:
        """Follows any stream as the protocol names it, and gives each item with its block."""
        return await self._follow(stream, after, lambda block, it, _: (block, variant(it)[1]))

    async def blocks(self) -> AsyncStream[Block]:
        """Blocks as they close. Those that close during a reconnection are skipped."""
        feed = self._connection.blocks()
        return AsyncStream(self._session, feed, lambda head, _: (block_of(head), None), None)

    async def records(
        self,
        account: int | None = None,
        kinds: Sequence[str] | None = None,
        *,
        after: str | None = None,
        follow: bool = False,
    ) -> AsyncStream[Record]:
        """An account's permanent records, of kinds such as `fill`, from the first or a cursor."""
        feed = self._connection.records(self._or_own(account), encode(kinds), after, follow)
        return self._of_records(feed, after, back_office.record_of)

    # The back office

    async def move(self, funds: Raw, *, reference: str) -> Moved:
        """Makes any movement of money, once for its reference. After any error, repeat it."""
        op = {"move": {"reference": reference, "funds": funds}}
        return await self._request([op], None, lambda it: back_office.moved_in(it[0].check()))

    async def open_account(
        self, owners: Sequence[str], deposit: Number = 0, *, reference: str
    ) -> Moved:
        """Opens an account for these public keys or addresses, which are in hex."""
        keys = [back_office.public_key(it) for it in not_text(owners, "a list of keys")]
        funds = {"open_account": {"owners": keys, "deposit": atoms(deposit)}}
        return await self.move(funds, reference=reference)

    async def deposit(self, account: int, amount: Number, *, reference: str) -> Moved:
        """Credits money that has arrived. It takes an operator's key."""
        funds = {"deposit": {"account": account, "amount": atoms(amount)}}
        return await self.move(funds, reference=reference)

    async def withdraw(self, amount: Number, *, reference: str, to: str | None = None) -> Moved:
        """Withdraws your own money, or with a destination requests that of custody."""
        request = {"request_withdrawal": {"amount": atoms(amount), "destination": to}}
        funds: Raw = {"withdraw": atoms(amount)} if to is None else request
        return await self.move(funds, reference=reference)

    async def pending_withdrawals(self, account: int | None = None) -> list[WithdrawalRequest]:
        """An account's pending requests. By default they are yours, or for an operator all."""
        whose = self._or_own(account)
        task = self._connection.pending_withdrawals(None if whose == _VENUE else whose)
        return [back_office.request_of(it) for it in await self._session.value(task)]

    async def confirm_withdrawal(self, request: WithdrawalRequest, *, reference: str) -> Moved:
        """Lets a request's money leave for good. Pay only once this has returned."""
        return await self.move({"confirm_withdrawal": request._named()}, reference=reference)

    async def void_withdrawal(self, request: WithdrawalRequest, *, reference: str) -> Moved:
        """Gives a request's money back to its account."""
        return await self.move({"void_withdrawal": request._named()}, reference=reference)

    async def movement(self, reference: str, sender: int | None = None) -> Moved | None:
        """What has run so far under a reference of yours, or of that account's."""
        asked = {"sender": self._or_own(sender), "reference": reference}
        found = await self.query({"movement": asked})
        return None if found is None else back_office.moved_of(found)

    async def custody(
        self, *, after: str | None = None, follow: bool = False
    ) -> AsyncStream[CustodyEntry]:
        """Every deposit, withdrawal and reversal, from the first or a cursor.

        With `follow` it waits for more, through any outage. It takes an operator's key.
        """
        feed = self._connection.records(_VENUE, encode(["custody", "custody_step"]), after, follow)
        return self._of_records(feed, after, back_office.custody_entry_of)

    def _or_own(self, account: int | None) -> int:
        account = self.account_id if account is None else account
        if account is None:
            raise ValueError("a client without a key has no account")
        return account

    async def _market_id(self, name: str) -> int:
        return await self._session.with_markets(lambda it: it.named(name).id)

    def _submit(self, operations: Iterable[Operation], expires_in: float | None) -> Started:
        ops, span = list(operations), None if expires_in is None else milliseconds(expires_in)
        return self._session.start(lambda turn, it: turn.submit(encode(raw_forms(ops, it)), span))

    async def _request(
        self, ops: list[Operation], expires_in: float | None, pick: Callable[[list[Result]], T]
    ) -> T:
        task = self._submit(ops, expires_in)
        pending = AsyncPending(self._session, task, lambda ack, it: pick(results_of(ack, it)))
        return await pending.result()

    async def _read(self, task: Task, read: Callable[[Any, Listing], T]) -> T:
        value = await self._session.value(task)
        return await self._session.with_markets(lambda it: read(value, it))

    async def _follow(
        self, stream: Raw, after: str | None, read: Callable[[Block, Any, Listing], T]
    ) -> AsyncStream[T]:
        def read_row(row: Any, listing: Listing) -> tuple[T, str]:
            head, number, item = row
            return read(block_of(head), item, listing), f"{number}@{head['time']}"

        feed = self._connection.stream(encode(stream), after)
        start = await self._session.value(feed.read())
        return AsyncStream(self._session, feed, read_row, after or str(start))

    async def _watch(self, watch: Raw, read: Callable[[Block, Any, Listing], T]) -> AsyncStream[T]:
        def read_row(row: Any, listing: Listing) -> tuple[T, None]:
            return read(block_of(row[0]), row[1], listing), None

        feed = self._connection.watch(encode(watch))
        await self._session.value(feed.read())
        return AsyncStream(self._session, feed, read_row, None)

    def _of_records(
        self, feed: Feed, after: str | None, read: Callable[[Any, Listing], T]
    ) -> AsyncStream[T]:
        return AsyncStream(self._session, feed, lambda row, it: (read(row, it), row[0]), after)
