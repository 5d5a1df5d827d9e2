"""Atomic adds, and the arithmetic by which a transaction reads its own."""

import re
from dataclasses import dataclass

from torpor._errors import InvalidArgumentError, OutOfBoundsError

COUNTER_PATTERN = re.compile(rb"([+-]?)0*([1-9][0-9]{0,18}|0)")
COUNTER_RANGE = range(-(1 << 63), 1 << 63)


@dataclass(frozen=True)
class Add:
    """A write that adds `delta` to a counter. `min` and `max` are inclusive bounds of the result.

    A counter is a signed 64-bit integer in decimal text, and an absent key counts as 0.
    """

    delta: int
    min: int | None = None
    max: int | None = None

    def __post_init__(self) -> None:
        for name, number in vars(self).items():
            if number is None and name != "delta":
                continue
            if not isinstance(number, int):
                raise TypeError(f"{name} has the type {type(number).__name__}; expected int")
            if int(number) not in COUNTER_RANGE:
                raise ValueError(f"{name} is {number}; expected a signed 64-bit integer")


@dataclass(frozen=True)
class FailedAdd:
    """An add whose result would be outside its bounds."""

    key: bytes
    actual_value: int


@dataclass(frozen=True)
class AddResult:
    """`value` is the add's result. If a bound failed, it is the key's value, and this is false."""

    committed: bool
    commit_ts: int
    value: int

    def __bool__(self) -> bool:
        return self.committed


def create_bounds_error(key: bytes, actual_value: int) -> OutOfBoundsError:
    return OutOfBoundsError(
        f"out_of_bounds: key {key!r} has the value {actual_value}, so the result of the add is "
        "outside its min and max; nothing was written"
    )


def apply_add(add: Add, key: bytes, value: bytes | None) -> bytes:
    match = COUNTER_PATTERN.fullmatch(b"0" if value is None else value)
    if not match or (actual_value := int(match[1] + match[2])) not in COUNTER_RANGE:
        raise InvalidArgumentError(
            f"invalid_argument: cannot add to key {key!r}, whose value is not a signed 64-bit "
            "integer in decimal text"
        )
    result = actual_value + add.delta
    if (add.min is not None and result < add.min) or (add.max is not None and result > add.max):
        raise create_bounds_error(key, actual_value)
    if result not in COUNTER_RANGE:
        raise InvalidArgumentError(f"invalid_argument: the add to key {key!r} overflows 64 bits")
    return b"%d" % result


def combine_adds(first: Add, second: Add) -> Add:
    """Returns the add that equals `first` followed by `second`."""
    lowest, highest = COUNTER_RANGE[0], COUNTER_RANGE[-1]
    lower_bound = lowest if second.min is None else second.min
    upper_bound = highest if second.max is None else second.max
    return Add(
        first.delta + second.delta,
        second.min if first.min is None else max(first.min + second.delta, lower_bound),
        second.max if first.max is None else min(first.max + second.delta, upper_bound),
    )
