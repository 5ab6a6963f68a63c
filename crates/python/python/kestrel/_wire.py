"""The protocol's values as JSON has them, in ticks, lots and atoms."""

import json
import operator
from collections.abc import Iterable, Mapping
from typing import Any, SupportsIndex, TypeAlias, TypeVar

T = TypeVar("T")

#: An operation, query or stream as the protocol names it: `"markets"` or `{"maker": 3}`.
Raw: TypeAlias = str | Mapping[str, Any]


def _plain(value: object) -> object:
    if isinstance(value, bytes | bytearray):
        return list(value)
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, SupportsIndex):
        return operator.index(value)
    raise TypeError(f"the protocol has no form for {value!r}")


encode = json.JSONEncoder(default=_plain, allow_nan=False, check_circular=False).encode


def variant(value: Any) -> tuple[str, Any]:
    """The name of an enum's variant, and what it holds."""
    if isinstance(value, str):
        return value, None
    ((name, content),) = value.items()
    return name, content


def not_text(values: Iterable[T], expected: str) -> Iterable[T]:
    """Python would take a string apart, and each character may pass for a value."""
    if isinstance(values, str | bytes | bytearray):
        raise TypeError(f"expected {expected}, not {values!r}")
    return values


def milliseconds(seconds: float) -> int:
    if not 0.001 <= seconds <= 30 * 86_400:
        raise ValueError(f"{seconds} s is not between a millisecond and 30 days")
    return round(seconds * 1_000)
