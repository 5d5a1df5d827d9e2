"""The synchronous client. Routing, retries and the feed consumer are those of the Rust client."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Literal, Self, TypeVar

from torpor._base import BaseClient, close_runner, open_runner
from torpor._calls import raise_failure, wait_for_result
from torpor._feed import Feed
from torpor._requests import (
    check_limit,
    encode_consumer,
    encode_definition,
    encode_scan_request,
    encode_seek,
    encode_subscription,
)
from torpor._transaction import Transaction
from torpor._types import (
    Add,
    AddResult,
    CommitResult,
    Condition,
    Data,
    Put,
    Row,
    ScanPage,
    encode_put,
)
from torpor._watch import Watch
from torpor.v1 import torpor_pb2

Result = TypeVar("Result")
Key = TypeVar("Key", bound=Data)


class Client(BaseClient):
    """A thread-safe client of a cluster. Durations are in seconds, and ranges are [start, end)."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """A write that another thread has already sent raises `OutcomeUnknownError`."""
        self._native.close()

    def get(
        self, key: Data, *, at_ts: int | None = None, max_staleness: float | None = None
    ) -> bytes | None:
        """Returns the value, or None. By default it reflects every acknowledged write."""
        return wait_for_result(self._native.get(key, at_ts, max_staleness))

    def get_many(
        self, keys: Iterable[Data], *, at_ts: int | None = None, max_staleness: float | None = None
    ) -> list[Row | None]:
        """Reads up to 10,000 keys in one snapshot, and returns the rows in the order of `keys`."""
        return wait_for_result(self._native.get_many(keys, at_ts, max_staleness))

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
        request = encode_scan_request(prefix, start, end, page_size, reverse=reverse)
        scanner = self._native.create_scanner(request, check_limit(limit), at_ts, max_staleness)
        while call := scanner.read_page():
            yield from wait_for_result(call).rows

    def scan_with_checkpoints(
        self, prefix: Data = b"", *, start: Data = b"", end: Data = b"", page_size: int = 10_000
    ) -> Iterator[ScanPage]:
        """Yields the pages of a fresh snapshot, at least one.

        Pass the last checkpoint to `subscribe` for the later changes. Unlike a timestamp, it is
        refused if a rollback of every node has abandoned the rows.
        """
        request = encode_scan_request(prefix, start, end, page_size, needs_checkpoint=True)
        scanner = self._native.create_scanner(request, None, None, None)
        while call := scanner.read_page():
            yield wait_for_result(call)

    def put(
        self,
        key: Data,
        value: Data,
        *,
        ttl: float | None = None,
        origin: Data = b"",
        partition_key: Data = b"",
    ) -> int:
        """Returns the commit timestamp. With `ttl`, the key is deleted that long after it."""
        return wait_for_result(
            self._native.write(key, encode_put(value, ttl), origin, partition_key)
        )

    def delete(self, key: Data, *, origin: Data = b"", partition_key: Data = b"") -> int:
        """Returns the commit timestamp. Deleting an absent key succeeds."""
        return wait_for_result(self._native.write(key, None, origin, partition_key))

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
        return wait_for_result(self._native.add(key, Add(delta, min, max), origin, partition_key))

    def commit(
        self,
        writes: Mapping[Key, Data | Put | Add | None],
        *,
        conditions: Iterable[Condition] = (),
        origin: Data = b"",
        partition_key: Data = b"",
    ) -> CommitResult:
        """Applies `writes` atomically if all `conditions` hold. A value of None deletes its key.

        Feeds deliver the tag `origin`. Those that are sharded by transaction use `partition_key`.
        """
        return wait_for_result(self._native.commit(writes, conditions, origin, partition_key))

    def resend_commit(self, request: torpor_pb2.CommitRequest) -> CommitResult:
        """Returns the outcome of `OutcomeUnknownError.request`, within 10 minutes of its first try.

        The request executes now if it has not before. `ConflictError`, `ExpiredError`,
        `TooLargeError` and `InvalidArgumentError` mean that it never will.
        """
        return wait_for_result(self._create_resend(request))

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
        runner = open_runner(self._native, origin, partition_key)
        try:
            try:
                while attempt := wait_for_result(runner.advance()):
                    result = Transaction(attempt)._run_body(body)
            finally:
                close_runner(runner)
            return result
        except BaseException as error:
            raise_failure(runner, error)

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
        request = encode_subscription(
            prefixes, ranges, after, until_ts, initial_scan, old_values, skip_origins
        )
        feed = self._native.open_feed(request)
        if after is None:
            wait_for_result(feed.start())
        return Feed(feed)

    def consume_feed(
        self,
        name: str,
        *,
        shard: int | None = None,
        after: int | str | None = None,
        until_ts: int | None = None,
        old_values: bool = False,
        skip_origins: Iterable[Data] = (),
        needs_full_scan: bool = False,
    ) -> Feed:
        """Follows a shard of a named feed. The first iteration fences its previous consumer.

        `after` is a timestamp or a checkpoint, and by default the acknowledged checkpoint.
        `needs_full_scan` refuses a start that would omit a part of the feed's initial scan.
        """
        request = encode_consumer(
            name, shard, after, until_ts, old_values, skip_origins, needs_full_scan
        )
        return Feed(self._native.open_feed(request))

    def watch(self, prefixes: Iterable[Data] = ()) -> Watch:
        """Delivers the current rows of each prefix, and then their changes.

        Unlike a feed, a watch is almost free while idle, and starts again after a failure.
        """
        return Watch(wait_for_result(self._native.watch(prefixes)))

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
        request = encode_definition(
            name, prefixes, ranges, shard_count, shard_by, after, initial_scan, retain, max_hold
        )
        return wait_for_result(self._native.create_feed(request))

    def list_feeds(self) -> list[torpor_pb2.NamedFeed]:
        return wait_for_result(self._native.list_feeds())

    def seek_feed(
        self, name: str, after: int | str, *, shard: int | None = None
    ) -> torpor_pb2.NamedFeed:
        """Moves `shard`, or every shard, to a timestamp or checkpoint, and fences its consumer."""
        return wait_for_result(self._native.seek_feed(encode_seek(name, after, shard)))

    def drop_feed(self, name: str) -> None:
        wait_for_result(self._native.drop_feed(name))
