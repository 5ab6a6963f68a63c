"""Movements of money, withdrawal requests and the permanent records."""

import warnings
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

from ._wire import Raw, variant
from .events import Block, Event, OtherEvent, Result, block_of, events_of
from .markets import Listing, atoms, money


@dataclass(slots=True)
class Moved:
    """Money has moved under a reference, in that block. A `repeat` moved nothing more."""

    reference: str
    account: int
    block: int
    repeat: bool
    funds: Raw


@dataclass(slots=True)
class WithdrawalRequest:
    """A withdrawal that custody has yet to confirm or void."""

    account: int
    reference: str
    amount: Decimal
    destination: str

    def _named(self) -> Raw:
        return {"account": self.account, "reference": self.reference, "amount": atoms(self.amount)}


@dataclass(slots=True)
class CustodyEntry:
    """A line of the custody feed. Store its cursor together with what you did about it.

    `kind` is `deposit` or `withdrawal`, for one in one step, or else `requested`, `confirmed`,
    `voided` or `reversed`. The amount is never negative. `under` is the operator's reference for
    one of the last three.
    """

    cursor: str
    block: Block
    kind: str
    account: int
    amount: Decimal
    reference: str | None
    destination: str | None
    under: str | None


@dataclass(slots=True)
class Record:
    """An event of an account that is kept for good."""

    cursor: str
    block: Block
    event: Event


def moved_of(it: Any) -> Moved:
    movement = it["movement"]
    return Moved(movement["reference"], it["account"], it["block"], it["repeat"], movement["funds"])


def moved_in(result: Result) -> Moved:
    events = (it for it in result.events if isinstance(it, OtherEvent))
    return [moved_of(it.data) for it in events if it.kind == "moved"][0]


def request_of(it: Any) -> WithdrawalRequest:
    named = it["withdrawal"]
    amount = money(named["amount"])
    return WithdrawalRequest(named["account"], named["reference"], amount, it["destination"])


def public_key(digits: str) -> Raw:
    key = bytes.fromhex(digits.strip().lower().removeprefix("0x"))
    if len(key) not in (20, 32):
        raise ValueError("a public key has 64 hex digits, and an address 40")
    return {"ed25519" if len(key) == 32 else "address": key}


def record_of(row: Any, listing: Listing) -> Record:
    cursor, it, whole_since = row
    if whole_since is not None:
        warnings.warn(
            f"some blocks before the time {whole_since} were never recorded", stacklevel=1
        )
    block = block_of({"id": it["place"]["block"], "time": it["time"]})
    return Record(cursor, block, *events_of([it["event"]], listing))


def custody_entry_of(row: Any, listing: Listing) -> CustodyEntry:
    record, (_, it) = record_of(row, listing), variant(row[1]["event"])
    amount = int(it["amount"])
    kind, step = variant(it.get("step", {"withdrawal" if amount < 0 else "deposit": {}}))
    return CustodyEntry(
        cursor=record.cursor,
        block=record.block,
        kind=kind,
        account=it["account"],
        amount=money(abs(amount)),
        reference=it["reference"],
        destination=step.get("destination"),
        under=step.get("under"),
    )
