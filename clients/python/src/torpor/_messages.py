"""The plain types of the client's interface, and their conversions to and from protobuf."""

import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple, Self

from torpor._add import Add, FailedAdd
from torpor.v1 import torpor_pb2

# A `str` is encoded as UTF-8.
Data = bytes | str
# None deletes its key.
Write = bytes | Add | None


class Row(NamedTuple):
    key: bytes
    value: bytes
    commit_ts: int


class ScanPage(NamedTuple):
    """A feed from `checkpoint` continues `rows` and those of the earlier pages."""

    rows: list[Row]
    checkpoint: str


@dataclass(frozen=True)
class Condition:
    """A test of one key at commit time. Create it with one of the `expect_` methods."""

    message: torpor_pb2.Condition

    @classmethod
    def expect_absent(cls, key: Data) -> Self:
        return cls(torpor_pb2.Condition(key=encode_data(key), absent=True))

    @classmethod
    def expect_value(cls, key: Data, value: Data) -> Self:
        return cls(torpor_pb2.Condition(key=encode_data(key), value=encode_data(value)))

    @classmethod
    def expect_commit_ts(cls, key: Data, commit_ts: int) -> Self:
        return cls(torpor_pb2.Condition(key=encode_data(key), commit_ts=commit_ts))


@dataclass(frozen=True)
class FailedCondition:
    """`index` refers to the commit's `conditions`. `actual_value` is None for an absent key."""

    index: int
    actual_value: bytes | None
    actual_commit_ts: int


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


def encode_data(data: Data) -> bytes:
    if isinstance(data, bytes):
        return data
    if isinstance(data, str):
        return data.encode()
    # protobuf would take None for an empty value.
    raise TypeError(f"a key or value has the type {type(data).__name__}; expected bytes or str")


def encode_keys(keys: Iterable[Data], parameter_name: str) -> list[bytes]:
    if isinstance(keys, bytes | str):
        raise TypeError(f"{parameter_name} is the single value {keys!r}; expected a list")
    return [encode_data(key) for key in keys]


def encode_ranges(ranges: Iterable[tuple[Data, Data]]) -> list[torpor_pb2.KeyRange]:
    return [torpor_pb2.KeyRange(start=encode_data(s), end=encode_data(e)) for s, e in ranges]


def build_read_options(
    at_ts: int | None, max_staleness: float | None
) -> torpor_pb2.ReadOptions | None:
    if at_ts is not None and max_staleness is not None:
        raise ValueError(f"at_ts={at_ts} and max_staleness={max_staleness} exclude each other")
    if max_staleness is not None:
        return torpor_pb2.ReadOptions(max_staleness_ms=int(max_staleness * 1000))
    return None if at_ts is None else torpor_pb2.ReadOptions(at_ts=at_ts)


def build_scan_request(
    prefix: Data, start: Data, end: Data, page_size: int
) -> torpor_pb2.ScanRequest:
    if page_size < 1:
        raise ValueError(f"page_size is {page_size}; expected 1 to 10000")
    return torpor_pb2.ScanRequest(
        prefix=encode_data(prefix), start=encode_data(start), end=encode_data(end), limit=page_size
    )


def build_commit_request(
    writes: Mapping[bytes, Write], origin: Data, partition_key: Data
) -> torpor_pb2.CommitRequest:
    """Returns a request with a new ID."""
    request = torpor_pb2.CommitRequest(
        origin=encode_data(origin), partition_key=encode_data(partition_key)
    )
    request.identity.id = os.urandom(16)
    for key, value in writes.items():
        mutation = request.mutations.add()
        if value is None:
            mutation.delete.key = key
        elif isinstance(value, Add):
            mutation.add.CopyFrom(torpor_pb2.Mutation.Add(key=key, **vars(value)))
        else:
            mutation.put.key, mutation.put.value = key, value
    return request


def get_record_key(request: torpor_pb2.CommitRequest) -> bytes:
    """Returns the smallest written key or, without mutations, the key of the first condition."""
    keys = [it.put.key or it.delete.key or it.add.key for it in request.mutations]
    return min(keys or [it.key for it in request.conditions[:1]], default=b"")


def decode_value(message: torpor_pb2.Row | torpor_pb2.Change) -> bytes | None:
    return message.value if message.HasField("value") else None


def decode_row(row: torpor_pb2.Row) -> Row:
    return Row(row.key, row.value, row.commit_ts)


def decode_commit_response(response: torpor_pb2.CommitResponse) -> CommitResult:
    if response.committed:
        return CommitResult(response.commit_ts)
    if response.HasField("failed_add"):
        failed_add = FailedAdd(response.failed_add.key, response.failed_add.actual_value)
        return CommitResult(0, failed_add=failed_add)
    failure = response.failed_condition
    actual_value = failure.actual_value if failure.HasField("actual_value") else None
    return CommitResult(0, FailedCondition(failure.index, actual_value, failure.actual_commit_ts))
