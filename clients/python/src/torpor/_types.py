"""The plain types of the client's interface. The extension module creates and reads them."""

from dataclasses import dataclass
from typing import Literal, NamedTuple, Self

from torpor._errors import TorporError
from torpor.v1 import torpor_pb2

# A `str` is encoded as UTF-8.
Data = bytes | str

COUNTER_RANGE = range(-(1 << 63), 1 << 63)
MAX_TTL_S = 36_525 * 86_400

create_tuple = tuple.__new__
decode_named_feed = torpor_pb2.NamedFeed.FromString


def encode_data(data: Data) -> bytes:
    if isinstance(data, bytes):
        return data
    if isinstance(data, str):
        return data.encode()
    # protobuf would take None for an empty value.
    raise TypeError(f"a key or value has the type {type(data).__name__}; expected bytes or str")


class RowFields(NamedTuple):
    key: bytes
    value: bytes
    commit_ts: int


class Row(RowFields):
    """`expires_at_ms` is the key's deadline in Unix milliseconds. It is no element of the tuple."""

    expires_at_ms: int | None = None


class ScanPage(NamedTuple):
    """A feed from `checkpoint` continues `rows` and those of the earlier pages."""

    rows: list[Row]
    checkpoint: str


@dataclass(frozen=True)
class Put:
    """A write whose key is deleted `ttl` seconds after the commit, unless it is overwritten."""

    value: Data
    ttl: float

    def __post_init__(self) -> None:
        if not 0 < self.ttl <= MAX_TTL_S:
            raise ValueError(f"ttl is {self.ttl}; expected more than 0 seconds, up to {MAX_TTL_S}")


def encode_put(value: Data, ttl: float | None) -> bytes | Put:
    return encode_data(value) if ttl is None else Put(value, ttl)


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
class AddResult:
    """`value` is the add's result. If a bound failed, it is the key's value, and this is false."""

    committed: bool
    commit_ts: int
    value: int

    def __bool__(self) -> bool:
        return self.committed


@dataclass(frozen=True)
class Condition:
    """A test of one key at commit time. Create it with one of the `expect_` methods."""

    key: bytes
    expected: bytes | int | None
    """A value, a commit timestamp, or None for an absent key."""

    @classmethod
    def expect_absent(cls, key: Data) -> Self:
        return cls(encode_data(key), None)

    @classmethod
    def expect_value(cls, key: Data, value: Data) -> Self:
        return cls(encode_data(key), encode_data(value))

    @classmethod
    def expect_commit_ts(cls, key: Data, commit_ts: int) -> Self:
        if not isinstance(commit_ts, int):
            raise TypeError(f"commit_ts has the type {type(commit_ts).__name__}; expected int")
        return cls(encode_data(key), commit_ts)


@dataclass(frozen=True)
class FailedCondition:
    """`index` refers to the commit's `conditions`. `actual_value` is None for an absent key."""

    index: int
    actual_value: bytes | None
    actual_commit_ts: int


@dataclass(frozen=True)
class FailedAdd:
    """An add whose result would be outside its bounds."""

    key: bytes
    actual_value: int


@dataclass(frozen=True)
class CommitResult:
    """If a condition or a bound failed, nothing was written, `commit_ts` is 0 and this is false."""

    commit_ts: int
    failed_condition: FailedCondition | None = None
    failed_add: FailedAdd | None = None

    @property
    def committed(self) -> bool:
        return self.failed_condition is None and self.failed_add is None

    def __bool__(self) -> bool:
        return self.committed


class ChangeFields(NamedTuple):
    key: bytes
    value: bytes | None
    old_value: bytes | None


class Change(ChangeFields):
    """`value` is None for a delete. `old_value` is None for a new key, or without `old_values`.

    `expired` marks the deletion of a key whose deadline had passed. Like `expires_at_ms`, it is no
    element of the tuple.
    """

    expires_at_ms: int | None = None
    expired = False


class FeedTransaction(NamedTuple):
    commit_ts: int
    id: bytes
    changes: list[Change]
    origin: bytes


@dataclass(frozen=True)
class FeedBatch:
    """Everything between the previous checkpoint and `checkpoint`, which may be nothing."""

    rows: list[Row]
    """Rows of the initial scan, in key order. They precede every transaction."""
    transactions: list[FeedTransaction]
    """In commit order."""
    resolved_ts: int | None
    """Every change at or below it has been delivered. None during the initial scan."""
    checkpoint: str


class WatchEventFields(NamedTuple):
    prefix: bytes
    kind: Literal["started", "row", "synced", "txn", "stalled", "failed"]
    row: Row | None
    transaction: FeedTransaction | None
    continued: bool
    """Further changes of `transaction` follow in the prefix's next event."""
    synced_ts: int | None
    error: TorporError | None
    """It has ended the watch of this prefix."""


# Unlike a named tuple, it has a `__dict__`, in which the extension module keeps a guard.
class WatchEvent(WatchEventFields):
    """An event of one watched prefix. The fields of the other kinds are None."""
