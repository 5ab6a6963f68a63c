"""Calls of programs, and their receipts."""

from dataclasses import KW_ONLY, dataclass
from decimal import Decimal
from typing import Any

from ._wire import Raw, encode, variant
from .errors import Reverted
from .events import Fill, fill_of
from .markets import Listing, Number, atoms, money

_LATE_GAS_MAX = 10_000_000


@dataclass(slots=True)
class Call:
    """A call of a program, with `args` as its schema spells them, or else its input as bytes.

    The program may take up to `spend` from your margin, and with `trade` place orders for you.
    A raw target such as `{"deploy": wasm}` can take the place of the program's number.
    """

    program: int | Raw
    args: Any = b""
    _: KW_ONLY
    spend: Number = 0
    trade: bool = False
    gas: int = 50_000_000
    late_gas: int | None = None

    def _encoded(self) -> tuple[str, str | None]:
        is_bytes = isinstance(self.args, bytes | bytearray)
        call = {
            "target": {"program": self.program} if isinstance(self.program, int) else self.program,
            "input": self.args if is_bytes else b"",
            "gas_limit": self.gas,
            "late_gas_limit": min(self.gas, _LATE_GAS_MAX)
            if self.late_gas is None
            else self.late_gas,
            "grant": {"spend": atoms(self.spend), "trade": self.trade},
        }
        return encode(call), None if is_bytes else encode(self.args)


@dataclass(slots=True)
class Receipt:
    """A call's outcome. `result` is its `output` decoded, or none if no schema is known to fit.

    Each fill and event comes with its account. An event that could not be decoded is bytes.
    """

    call: int
    program: int | None
    gas: int
    late_gas: int
    fee: Decimal
    output: bytes
    result: Any
    fills: list[tuple[int, Fill]]
    events: list[tuple[int, Any]]


def receipt_of(settled: Any, listing: Listing) -> Receipt:
    it, revert, result, decoded = settled
    decoded = decoded or [None] * len(it["events"])
    receipt = Receipt(
        call=it["call"],
        program=it["program"],
        gas=it["gas"],
        late_gas=it["late_gas"],
        fee=money(it["fee"]),
        output=bytes(it["outcome"].get("Ok", b"")),
        result=result,
        fills=[(account, fill_of(fill, listing)) for account, fill in it["fills"]],
        events=[
            (program, bytes(raw) if event is None else event)
            for (program, raw), event in zip(it["events"], decoded, strict=True)
        ],
    )
    if revert is None:
        return receipt
    error = Reverted(revert, variant(it["outcome"]["Err"])[0])
    error.receipt = receipt
    raise error
