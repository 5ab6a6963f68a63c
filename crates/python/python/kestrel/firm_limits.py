"""A firm's kill switches, and the limits that it sets itself."""

from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from decimal import Decimal
from enum import Enum
from typing import Any

from ._wire import Raw, not_text
from .markets import Listing, Number, atoms, money


class Keep(Enum):
    """Leaves a limit as it is."""

    AS_IT_IS = "as it is"


@dataclass(slots=True)
class KillSwitch:
    """Turns the kill switch of one account on or off, or else that of the whole family."""

    on: bool
    account: int | None = None

    def _raw(self, listing: Listing) -> Raw:
        return {"set_firm_limits": {"account": self.account, "changes": [{"blocked": self.on}]}}


@dataclass(slots=True)
class SetFirmLimits:
    """Changes limits of one account, or else of the whole family. `None` ends a limit.

    Orders and positions are valued at the mark. In other `markets`, orders must be reduce-only.
    """

    account: int | None = None
    _: KW_ONLY
    largest_order: Number | None | Keep = Keep.AS_IT_IS
    largest_position: Number | None | Keep = Keep.AS_IT_IS
    markets: Sequence[str] | None | Keep = Keep.AS_IT_IS

    def _raw(self, listing: Listing) -> Raw:
        sums = {"order_max": self.largest_order, "position_max": self.largest_position}
        changes: list[Raw] = [
            {name: None if most is None else atoms(most)}
            for name, most in sums.items()
            if not isinstance(most, Keep)
        ]
        if self.markets is None:
            changes.append({"markets": None})
        elif not isinstance(self.markets, Keep):
            names = not_text(self.markets, "a list of markets")
            changes.append({"markets": [listing.named(name).id for name in names]})
        if not changes:
            raise ValueError("give largest_order, largest_position or markets")
        return {"set_firm_limits": {"account": self.account, "changes": changes}}


@dataclass(slots=True)
class Limits:
    """What is set for one account, or for a family. `None` is no limit."""

    is_blocked: bool
    largest_order: Decimal | None
    largest_position: Decimal | None
    markets: list[str] | None


@dataclass(slots=True)
class FirmLimits:
    """Each account is bound by its own limits, and by those of its `family`."""

    family: Limits
    accounts: dict[int, Limits]


def _limits(it: Any, listing: Listing) -> Limits:
    order, position, markets = it["order_max"], it["position_max"], it["markets"]
    return Limits(
        is_blocked=it["is_blocked"],
        largest_order=None if order is None else money(order),
        largest_position=None if position is None else money(position),
        markets=None if markets is None else [listing.numbered(one).name for one in markets],
    )


def firm_limits_of(it: Any, listing: Listing) -> FirmLimits:
    accounts = {account: _limits(own, listing) for account, own in it["accounts"]}
    return FirmLimits(_limits(it["family"], listing), accounts)
