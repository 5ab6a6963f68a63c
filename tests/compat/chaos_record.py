"""What HTTP and WebSocket clients sent and got during a run, and what the venue held after it."""

from collections import Counter
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any

LOST = 0
"""The status of an attempt that got no response."""
REFUSED = (429, 503)
DOUBT_AGE = 20
"""Seconds after which a doubt is taken up again, while the archive still has its answer."""


@dataclass
class Setting:
    """Where the clients trade, and with what."""

    urls: list[str]
    wallets: list[Any]
    vault: int
    market: int
    lot: Decimal
    tick: Decimal
    prices: tuple[int, int]
    """An order's price is a whole number in this range."""
    size_step: Decimal

    @property
    def streams(self) -> list[str]:
        return [f"trades {self.market}", *(f"account {it['account']}" for it in self.wallets)]


@dataclass
class Attempt:
    sent: float
    ended: float
    status: int
    body: Any
    kept_since: int = 0
    """After a final doubt, the venue's time from which the archive is whole."""

    @property
    def past_recall(self) -> bool:
        """Whether the venue said that the first answer, if any, has left the archive."""
        return self.status == 504 and "retention" in str(self.body)


@dataclass
class Action:
    """One signed body, and each time that it was sent."""

    account: int
    signed: dict[str, Any]
    attempts: list[Attempt] = field(default_factory=list)

    @property
    def nonce(self) -> int:
        return int(self.signed["nonce"])

    @property
    def answers(self) -> list[Any]:
        return [it.body for it in self.attempts if it.status == 200]

    @property
    def acknowledged(self) -> bool:
        return any(it["status"] == "ok" for it in self.answers)

    @property
    def past_recall(self) -> bool:
        return any(it.past_recall for it in self.attempts)

    @property
    def refused(self) -> bool:
        return all(it.status in REFUSED for it in self.attempts)


@dataclass
class Record:
    setting: Setting
    actions: list[Action] = field(default_factory=list)
    outages: list[tuple[float, float]] = field(default_factory=list)
    """Times between which three replicas were certainly not running."""
    reads: list[tuple[str, Any]] = field(default_factory=list)
    """The status of an order or call, read from the gateway that had just acknowledged it."""
    hashes: set[tuple[int, str]] = field(default_factory=set)
    followed: dict[str, list[Any]] = field(default_factory=dict)
    """The items of each native stream, over all the sockets that resumed it."""
    heard_fills: list[tuple[int, list[Any]]] = field(default_factory=list)
    """For each socket with a subscription to fills: the account, and the fills in order."""
    socket_errors: list[str] = field(default_factory=list)
    histories: list[dict[str, list[Any]]] = field(default_factory=lambda: [{}, {}])
    """Every stream in full, as each of two gateways read it back."""
    holdings: list[tuple[int, list[Any], Any]] = field(default_factory=list)
    """Afterwards, from each gateway: an account, its `openOrders` and `clearinghouseState`."""

    def history(self, kind: str, owner: int) -> list[Any]:
        return self.histories[0][f"{kind} {owner}"]

    def updates(self, account: int) -> list[Any]:
        return [it["item"]["update"] for it in self.history("account", account)]

    def events(self, account: int, kind: str) -> list[Any]:
        return [it for update in self.updates(account) for it in of_kind(update, kind)]

    @property
    def accounts(self) -> set[int]:
        return {it.account for it in self.actions}

    def summary(self) -> str:
        statuses = Counter(it.status for action in self.actions for it in action.attempts)
        counts = {
            "actions": len(self.actions),
            "acknowledged": sum(it.acknowledged for it in self.actions),
            "answered twice": sum(len(it.answers) > 1 for it in self.actions),
            "left in doubt": sum(it.past_recall and not it.answers for it in self.actions),
            "fills": sum(len(self.events(it, "filled")) for it in self.accounts),
            "receipts": sum(len(self.events(it, "receipt")) for it in self.accounts),
            "items followed": sum(map(len, self.followed.values())),
            "reads": len(self.reads),
            "hashes": len(self.hashes),
            "outages": len(self.outages),
        }
        listed = ", ".join(f"{count} {name}" for name, count in counts.items())
        return f"{listed}; attempts by status: {dict(statuses)}"


def of_kind(update: Any, kind: str) -> list[Any]:
    return [it[kind] for it in update["events"] if isinstance(it, dict) and kind in it]
