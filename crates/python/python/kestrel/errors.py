"""What can go wrong. Bad input is a `ValueError` or a `TypeError`, and nothing is sent."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from ._wire import variant

if TYPE_CHECKING:
    from .calls import Receipt


class KestrelError(Exception):
    """`reason` is a stable word such as `margin_short`."""

    def __init__(self, message: str, reason: str = "") -> None:
        super().__init__(message)
        self.reason = reason


class NotDone(KestrelError):
    """It certainly had no effect, so it is safe to send it again."""


class Refused(NotDone):
    """The request has not run, and never will."""


class Rejected(NotDone):
    """The venue turned the operation down, in a durable block."""


class Reverted(NotDone):
    """The call had no effect but its fee."""

    receipt: Receipt


class Proposed(KestrelError):
    """The operation runs once a second operator's key approves `proposal`."""

    proposal: int


class InDoubt(KestrelError):
    """The request may have run, or may yet. Sending it anew could run it twice.

    While `pending` is set the client goes on resending, and `pending.result()` gives the answer.
    """

    pending: Any = None


class ReadFailed(KestrelError):
    """A query or a stream was turned down."""


class Unreachable(KestrelError):
    """No gateway answered a logon or a read in time."""


class SessionEnded(KestrelError):
    """The client is closed, its key is unknown or revoked, or the venue was restored.

    A request that raises this was never sent.
    """


class UnknownMarket(ValueError):
    """The client knows no such market."""


class _InDoubtSoFar(InDoubt):
    """Stands for an `InDoubt` until it has its `pending`."""


_KINDS = (Refused, Rejected, InDoubt, ReadFailed, Unreachable, SessionEnded)
_BY_NAME = {it.__name__: it for it in _KINDS} | {"InDoubtSoFar": _InDoubtSoFar}


def _proposed(proposal: int) -> Proposed:
    error = Proposed(f"it waits for a second key's approval, as proposal {proposal}", "proposed")
    error.proposal = proposal
    return error


def _from_failure(kind: str, reason: Any, message: str) -> Exception:
    if kind == "BadInput":
        return ValueError(message)
    if kind == "Proposed":
        return _proposed(reason)
    return _BY_NAME.get(kind, KestrelError)(message, variant(reason)[0])
