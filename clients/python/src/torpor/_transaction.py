"""A transaction's snapshot, read set and buffered writes. The store validates them at commit."""

import contextlib
import sys
import time
from collections.abc import Callable, Coroutine, Iterable
from typing import Self, TypeVar

from torpor._add import Add, apply_add, combine_adds, create_bounds_error
from torpor._connection import Connection
from torpor._deferred import ASYNC_TYPES, find_deferred_work
from torpor._errors import ContendedError, TorporError
from torpor._messages import (
    Condition,
    Data,
    Write,
    build_commit_request,
    build_read_options,
    decode_value,
    encode_data,
    encode_keys,
)
from torpor._reserver import Reserver
from torpor.v1 import torpor_pb2

Result = TypeVar("Result")

SCAN_PAGE_SIZE = 10_000
MAX_RESERVED_KEYS = 16
# By then the reservation has long expired, and its identity would only shorten the retry window.
MAX_IDENTITY_AGE_S = 5.0


class Transaction:
    """The argument of a `Client.run_transaction` body. Its reads see its own writes."""

    def __init__(
        self,
        connection: Connection,
        reserver: Reserver,
        keys_to_reserve: list[bytes],
        contended_keys: dict[bytes, float],
    ) -> None:
        self._connection = connection
        self._reserver = reserver
        self._keys_to_reserve = keys_to_reserve
        self._contended_keys = contended_keys
        # Set while the keys are reserved.
        self._owner: torpor_pb2.TxnIdentity | None = None
        self._grant_time = 0.0
        self._refusal: ContendedError | None = None
        self._read_ts: int | None = None
        self._read_values: dict[bytes, bytes | None] = {}
        self._read_ranges: list[torpor_pb2.KeyRange] = []
        self._writes: dict[bytes, Write] = {}
        self._is_finished = False

    def get(self, key: Data) -> bytes | None:
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[Data]) -> list[bytes | None]:
        """Returns the values in the order of `keys`, with one request at most."""
        self._check_unfinished()
        keys = encode_keys(keys, "keys")
        self._reserve_keys(keys)
        stored_keys = [k for k in keys if k not in self._writes or isinstance(self._writes[k], Add)]
        new_keys = [key for key in stored_keys if key not in self._read_values]
        if new_keys:
            options = build_read_options(self._read_ts, None)
            request = torpor_pb2.MultiGetRequest(keys=new_keys, options=options)
            self._record_rows(self._connection.fetch_rows(request))
        return [self._apply_write(key, self._read_values.get(key)) for key in keys]

    def scan(
        self,
        prefix: Data = b"",
        *,
        start: Data = b"",
        end: Data = b"",
        reverse: bool = False,
        limit: int | None = None,
    ) -> list[tuple[bytes, bytes]]:
        """Returns keys and values. With `limit` rows, a change beyond the last is no conflict."""
        self._check_unfinished()
        start, end = intersect_range(encode_data(prefix), encode_data(start), encode_data(end))
        if limit == 0 or (end and start >= end):
            return []
        self._reserve_keys([])
        written_keys = [key for key in self._writes if start <= key and (not end or key < end)]
        options = build_read_options(self._read_ts, None)
        request = torpor_pb2.ScanRequest(
            start=start, end=end, reverse=reverse, limit=SCAN_PAGE_SIZE, options=options
        )
        # Each buffered write can hide one stored row.
        stored_limit = limit if limit is None or limit < 0 else limit + len(written_keys)
        stored_values: dict[bytes, bytes | None] = {}
        for page in self._connection.fetch_pages(request, stored_limit):
            self._read_ts = page.read_ts
            stored_values.update((row.key, row.value) for row in page.rows)
        if len(stored_values) == stored_limit:
            # The keys beyond the last row have not been read, so their adds cannot be evaluated.
            first, last = min(stored_values), max(stored_values)
            written_keys = [k for k in written_keys if (k >= first if reverse else k <= last)]
        writes = {key: self._apply_write(key, stored_values.get(key)) for key in written_keys}
        rows = [(k, v) for k, v in (stored_values | writes).items() if v is not None]
        rows = sorted(rows, reverse=reverse)[:limit]
        if len(rows) == limit:
            last_key = rows[-1][0]
            start, end = (last_key, end) if reverse else (start, last_key + b"\0")
        self._read_ranges.append(torpor_pb2.KeyRange(start=start, end=end))
        return rows

    def put(self, key: Data, value: Data) -> None:
        self._check_unfinished()
        self._writes[encode_data(key)] = encode_data(value)

    def delete(self, key: Data) -> None:
        self._check_unfinished()
        self._writes[encode_data(key)] = None

    def add(self, key: Data, delta: int, *, min: int | None = None, max: int | None = None) -> None:
        """Buffers an `Add`, which reads nothing. A failed bound raises `OutOfBoundsError`."""
        self._check_unfinished()
        key, add = encode_data(key), Add(delta, min, max)
        earlier = self._writes.get(key, Add(0))
        if isinstance(earlier, Add):
            self._writes[key] = combine_adds(earlier, add)
        else:
            self._writes[key] = apply_add(add, key, earlier)

    def _apply_write(self, key: bytes, stored_value: bytes | None) -> bytes | None:
        write = self._writes.get(key, stored_value)
        return apply_add(write, key, stored_value) if isinstance(write, Add) else write

    def _check_unfinished(self) -> None:
        if self._is_finished:
            raise ValueError("the transaction is used after its body has returned or raised")

    def _run_body(self, body: Callable[[Self], Result]) -> Result:
        """Raises `TypeError` if `body` defers work to its result, which the commit would omit."""
        reference_count = sys.getrefcount(self)
        try:
            result = body(self)
        finally:
            self._is_finished = True
        # Without a reference to the transaction, a lazy result only presents completed reads.
        is_referenced = sys.getrefcount(self) > reference_count
        deferred = find_deferred_work(result, self) if is_referenced else None
        if isinstance(result, ASYNC_TYPES):
            deferred = result
        if deferred is not None:
            if isinstance(deferred, Coroutine):
                deferred.close()
            raise TypeError(
                f"body returned an object of type {type(deferred).__name__}, so nothing was "
                "written; expected a synchronous function that finishes its reads and writes "
                "before it returns"
            )
        return result

    def _reserve_keys(self, read_keys: list[bytes]) -> None:
        """Precedes the first read, and also reserves those `read_keys` that are contended."""
        if self._read_ts is not None:
            return
        now = time.monotonic()
        contended_keys = [key for key in read_keys if self._contended_keys.get(key, now) > now]
        keys = list(dict.fromkeys(self._keys_to_reserve + contended_keys))[:MAX_RESERVED_KEYS]
        if not keys:
            return
        self._keys_to_reserve = keys
        try:
            self._owner, response = self._reserver.reserve_keys(keys)
            self._grant_time = time.monotonic()
            self._record_rows(response)
        except ContendedError as error:
            # It fails the transaction only if that writes one of the keys.
            self._refusal = error

    def _record_rows(self, response: torpor_pb2.MultiGetResponse) -> None:
        self._read_ts = response.read_ts
        self._read_values.update((row.key, decode_value(row)) for row in response.rows)

    def _commit(self, origin: Data, partition_key: Data) -> None:
        """Sends nothing without writes: the reads were one snapshot, and need no validation."""
        if self._refusal and not self._writes.keys().isdisjoint(self._keys_to_reserve):
            raise self._refusal
        if self._writes:
            self._send_commit(build_commit_request(self._writes, origin, partition_key))

    def _send_commit(self, request: torpor_pb2.CommitRequest) -> None:
        """The read set holds every reserved key, so the commit ends the reservations."""
        if self._read_ts is not None:
            request.read_set.read_ts = self._read_ts
            request.read_set.keys.extend(self._read_values)
            request.read_set.ranges.extend(self._read_ranges)
        owner, self._owner = self._owner, None
        if owner and time.monotonic() - self._grant_time <= MAX_IDENTITY_AGE_S:
            request.identity.CopyFrom(owner)
        response = self._connection.send_commit(request)
        if response.HasField("failed_add"):
            raise create_bounds_error(response.failed_add.key, response.failed_add.actual_value)

    def _release_keys(self) -> None:
        # Readers of a key should not take turns, so they make the client forget it.
        for key in self._keys_to_reserve - self._writes.keys():
            self._contended_keys.pop(key, None)
        if self._owner:
            # A commit without mutations writes nothing, whether or not its condition holds.
            request = build_commit_request({}, b"", b"")
            request.conditions.append(Condition.expect_absent(self._keys_to_reserve[0]).message)
            with contextlib.suppress(TorporError):
                self._send_commit(request)


def intersect_range(prefix: bytes, start: bytes, end: bytes) -> tuple[bytes, bytes]:
    """Returns the part of [start, end) whose keys have `prefix`. An empty end is unbounded."""
    stem = prefix.rstrip(b"\xff")
    prefix_end = stem[:-1] + bytes([stem[-1] + 1]) if stem else b""
    return max(start, prefix), min(filter(None, (end, prefix_end)), default=b"")
