"""The client's methods. Routing and the commit protocol run in the stores."""

import math
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Literal, Self, TypeVar

from torpor._add import Add, AddResult
from torpor._connection import Connection, raise_outcome_unknown
from torpor._errors import OutcomeUnknownError, is_final_refusal
from torpor._feed import Feed
from torpor._messages import (
    CommitResult,
    Condition,
    Data,
    Row,
    ScanPage,
    build_commit_request,
    build_read_options,
    build_scan_request,
    decode_commit_response,
    decode_row,
    decode_value,
    encode_data,
    encode_keys,
    encode_ranges,
)
from torpor._runner import Runner
from torpor._transaction import Transaction
from torpor.v1 import torpor_pb2

Result = TypeVar("Result")
Key = TypeVar("Key", bound=Data)


class Client:
    """A thread-safe client of one cluster. Durations are in seconds, and ranges are [start, end).

    `endpoints` holds the HOST:PORT of some nodes, as a list or separated by commas. `tls_dir`
    holds ca.crt, tls.crt and tls.key. `timeout` limits each request, with all of its resends.
    No request runs in a cluster other than `cluster_id`, which by default is that of the endpoints
    that answer at the first request or, if they disagree, that of their majority.
    """

    def __init__(
        self,
        endpoints: str | Iterable[str] = "127.0.0.1:7400",
        *,
        cluster_id: int | str | None = None,
        tls_dir: str | os.PathLike[str] | None = None,
        timeout: float = 10.0,
    ) -> None:
        items = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        addresses = [item.strip() for item in items if item.strip()]
        if not addresses:
            raise ValueError(f"endpoints is {endpoints!r}; expected at least one HOST:PORT")
        if not 0 < timeout < math.inf:
            raise ValueError(f"timeout is {timeout}; expected a positive, finite number of seconds")
        tls_directory = None if tls_dir is None else Path(tls_dir).absolute()
        if cluster_id is not None and not str(cluster_id).strip().isdecimal():
            raise ValueError(f"cluster_id is {cluster_id!r}; expected the ID in `torpor status`")
        expected_id = None if cluster_id is None else str(int(cluster_id))
        self._connection = Connection(addresses, tls_directory, timeout, expected_id)
        self._runner = Runner(self._connection)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """A write that another thread has already sent raises `OutcomeUnknownError`."""
        self._connection.close()

    def get(
        self, key: Data, *, at_ts: int | None = None, max_staleness: float | None = None
    ) -> bytes | None:
        """Returns the value, or None. By default it reflects every acknowledged write."""
        options = build_read_options(at_ts, max_staleness)
        request = torpor_pb2.GetRequest(key=encode_data(key), options=options)
        response = self._connection.send_request(lambda stub, t: stub.Get(request, timeout=t))
        return decode_value(response.row)

    def get_many(
        self, keys: Iterable[Data], *, at_ts: int | None = None, max_staleness: float | None = None
    ) -> list[Row | None]:
        """Reads up to 10,000 keys in one snapshot, and returns the rows in the order of `keys`."""
        options = build_read_options(at_ts, max_staleness)
        request = torpor_pb2.MultiGetRequest(keys=encode_keys(keys, "keys"), options=options)
        rows = self._connection.fetch_rows(request).rows if request.keys else ()
        return [decode_row(row) if row.HasField("value") else None for row in rows]

    def scan(
        self,
        prefix: Data = b"",
        *,
        start: Data = b"",
        end: Data = b"",
        reverse: bool = False,
        limit: int | None = None,
        at_ts: int | None = None,
        max_staleness: float | None = None,
        page_size: int = 10_000,
    ) -> Iterator[Row]:
        """Yields one snapshot of the range's keys that have `prefix`, one page at a time."""
        request = build_scan_request(prefix, start, end, page_size)
        options = build_read_options(at_ts, max_staleness)
        request.MergeFrom(torpor_pb2.ScanRequest(reverse=reverse, options=options))
        for page in self._connection.fetch_pages(request, limit):
            yield from map(decode_row, page.rows)

    def scan_with_checkpoints(
        self, prefix: Data = b"", *, start: Data = b"", end: Data = b"", page_size: int = 10_000
    ) -> Iterator[ScanPage]:
        """Yields the pages of a fresh snapshot, at least one.

        Pass the last checkpoint to `subscribe` for the later changes. Unlike a timestamp, it is
        refused if a rollback of every node has abandoned the rows.
        """
        request = build_scan_request(prefix, start, end, page_size)
        request.needs_checkpoint = True
        for page in self._connection.fetch_pages(request, None):
            yield ScanPage([decode_row(row) for row in page.rows], page.checkpoint)

    def put(self, key: Data, value: Data, *, origin: Data = b"", partition_key: Data = b"") -> int:
        """Returns the commit timestamp."""
        writes = {key: encode_data(value)}
        return self.commit(writes, origin=origin, partition_key=partition_key).commit_ts

    def delete(self, key: Data, *, origin: Data = b"", partition_key: Data = b"") -> int:
        """Returns the commit timestamp. Deleting an absent key succeeds."""
        return self.commit({key: None}, origin=origin, partition_key=partition_key).commit_ts

    def add(
        self,
        key: Data,
        delta: int,
        *,
        min: int | None = None,
        max: int | None = None,
        origin: Data = b"",
        partition_key: Data = b"",
    ) -> AddResult:
        """Commits an `Add`, and reads its result. Where that is not needed, `commit` is faster."""
        writes = {encode_data(key): Add(delta, min, max)}
        request = build_commit_request(writes, origin, partition_key)
        response = self._connection.send_commit(request)
        if not response.committed:
            return AddResult(False, 0, response.failed_add.actual_value)
        try:
            value = self.get(key, at_ts=response.commit_ts)
        except BaseException as error:
            # Any other error would tell the caller that nothing was written.
            raise_outcome_unknown(request, error)
        return AddResult(True, response.commit_ts, int(value or 0))

    def commit(
        self,
        writes: Mapping[Key, Data | Add | None],
        *,
        conditions: Iterable[Condition] = (),
        origin: Data = b"",
        partition_key: Data = b"",
    ) -> CommitResult:
        """Applies `writes` atomically if all `conditions` hold. A value of None deletes its key.

        Feeds deliver the tag `origin`. Those that are sharded by transaction use `partition_key`.
        """
        encoded_writes = {
            encode_data(key): value if isinstance(value, Add | None) else encode_data(value)
            for key, value in writes.items()
        }
        request = build_commit_request(encoded_writes, origin, partition_key)
        request.conditions.extend(condition.message for condition in conditions)
        return decode_commit_response(self._connection.send_commit(request))

    def resend_commit(self, request: torpor_pb2.CommitRequest) -> CommitResult:
        """Returns the outcome of `OutcomeUnknownError.request`, within 10 minutes of its first try.

        The request executes now if it has not before. `ConflictError`, `ExpiredError`,
        `TooLargeError` and `InvalidArgumentError` mean that it never will.
        """
        try:
            return decode_commit_response(self._connection.send_attempts(request, first_attempt=2))
        except BaseException as error:
            if isinstance(error, OutcomeUnknownError) or is_final_refusal(error):
                raise
            raise_outcome_unknown(request, error)

    def run_transaction(
        self,
        body: Callable[[Transaction], Result],
        *,
        origin: Data = b"",
        partition_key: Data = b"",
    ) -> Result:
        """Commits the writes of `body`, strictly serializably, and returns its result.

        After a conflict `body` runs again, until the client's timeout, so it must have no other
        effects. Any other failure resends the same commit. If `body` raises, nothing is written.
        Keys that have conflicted are reserved, so that their writers take turns. `ContendedError`
        means that a written key has too many of those. An `async` or generator `body` raises
        `TypeError`.
        """
        return self._runner.run_transaction(body, origin, partition_key)

    def subscribe(
        self,
        prefixes: Iterable[Data] = (),
        *,
        ranges: Iterable[tuple[Data, Data]] = (),
        after: int | str | None = None,
        until_ts: int | None = None,
        initial_scan: bool = False,
        old_values: bool = False,
        skip_origins: Iterable[Data] = (),
    ) -> Feed:
        """Follows the changes in `prefixes` and `ranges`, or of every key if both are empty.

        `after` is a timestamp or a checkpoint. By default the feed starts during this call.
        A checkpoint overrides `initial_scan`, since it records how much of the scan remains.
        """
        request = build_feed_request(after, until_ts, old_values, skip_origins)
        request.prefixes.extend(encode_keys(prefixes, "prefixes"))
        request.ranges.extend(encode_ranges(ranges))
        request.initial_scan = initial_scan
        if after is None:
            # A second call from "now", after a failure of the first, would skip changes. The key
            # is a subscribed one, since the certificate may allow no other.
            starts = [*request.prefixes, *(key_range.start for key_range in request.ranges)]
            read = torpor_pb2.MultiGetRequest(keys=[max(starts, default=b"") or b"\0"])
            request.from_ts = self._connection.fetch_rows(read).read_ts
        return Feed(self._connection, request)

    def consume_feed(
        self,
        name: str,
        *,
        shard: int | None = None,
        after: int | str | None = None,
        until_ts: int | None = None,
        old_values: bool = False,
        skip_origins: Iterable[Data] = (),
    ) -> Feed:
        """Follows a shard of a named feed. The first iteration fences its previous consumer.

        `after` is a timestamp or a checkpoint, and by default the acknowledged checkpoint.
        """
        if not name:
            raise ValueError("name is empty; expected the name of a feed")
        request = build_feed_request(after, until_ts, old_values, skip_origins)
        request.MergeFrom(torpor_pb2.FeedRequest(name=name, shard=shard))
        return Feed(self._connection, request)

    def create_feed(
        self,
        name: str,
        prefixes: Iterable[Data] = (),
        *,
        ranges: Iterable[tuple[Data, Data]] = (),
        shard_count: int = 1,
        shard_by: Literal["key", "transaction"] | None = None,
        after: int | str | None = None,
        initial_scan: bool = False,
        retain: float = 0,
        max_hold: float = 0,
    ) -> torpor_pb2.NamedFeed:
        """Creates a named feed, unless it exists with the same definition.

        A new feed with several shards needs `shard_by`. "key" keeps the order of each key's
        changes. "transaction" keeps transactions whole, and orders those of one partition key.
        """
        if shard_by not in ("key", "transaction", None):
            raise ValueError(f"shard_by is {shard_by!r}; expected 'key' or 'transaction'")
        request = torpor_pb2.CreateFeedRequest(
            name=name,
            prefixes=encode_keys(prefixes, "prefixes"),
            ranges=encode_ranges(ranges),
            shard_count=shard_count,
            shard_by=torpor_pb2.ShardBy.Value(f"SHARD_BY_{shard_by or 'unspecified'}".upper()),
            from_ts=None if isinstance(after, str) else after,
            from_checkpoint=after if isinstance(after, str) else None,
            initial_scan=initial_scan,
            retain_ms=math.ceil(retain * 1000),
            max_hold_ms=math.ceil(max_hold * 1000),
            if_not_exists=True,
        )
        request.request_ts = self._connection.fetch_timestamp().timestamp
        return self._connection.send_request(lambda stub, t: stub.CreateFeed(request, timeout=t))

    def list_feeds(self) -> list[torpor_pb2.NamedFeed]:
        request = torpor_pb2.ListFeedsRequest()
        response = self._connection.send_request(lambda stub, t: stub.ListFeeds(request, timeout=t))
        return list(response.feeds)

    def seek_feed(
        self, name: str, after: int | str, *, shard: int | None = None
    ) -> torpor_pb2.NamedFeed:
        """Moves `shard`, or every shard, to a timestamp or checkpoint, and fences its consumer."""
        request = torpor_pb2.SeekFeedRequest(name=name, shard=shard)
        if isinstance(after, str):
            request.to_checkpoint = after
        else:
            request.to_ts = after
        return self._connection.send_feed_update(
            request, lambda stub, t: stub.SeekFeed(request, timeout=t)
        )

    def drop_feed(self, name: str) -> None:
        request = torpor_pb2.DropFeedRequest(name=name)
        self._connection.send_feed_update(
            request, lambda stub, t: stub.DropFeed(request, timeout=t)
        )


def build_feed_request(
    after: int | str | None, until_ts: int | None, old_values: bool, skip_origins: Iterable[Data]
) -> torpor_pb2.FeedRequest:
    request = torpor_pb2.FeedRequest(
        until_ts=until_ts or 0,
        old_values=old_values,
        skip_origins=encode_keys(skip_origins, "skip_origins"),
    )
    if isinstance(after, str):
        request.from_checkpoint = after
    elif after is not None:
        request.from_ts = after
    return request
