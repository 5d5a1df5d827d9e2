"""The client for asyncio. Its methods are those of `torpor.Client`, which documents them."""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from typing import Literal, Self, TypeVar

from torpor._base import BaseClient, close_runner, open_runner
from torpor._calls import await_result, raise_failure
from torpor._feed import AsyncFeed as Feed
from torpor._requests import (
    check_limit,
    encode_consumer,
    encode_definition,
    encode_scan_request,
    encode_seek,
    encode_subscription,
)
from torpor._transaction import AsyncTransaction as Transaction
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
from torpor._watch import AsyncWatch as Watch
from torpor.v1 import torpor_pb2

__all__ = ["Client", "Feed", "Transaction", "Watch"]

Result = TypeVar("Result")
Key = TypeVar("Key", bound=Data)


class Client(BaseClient):
    """A client that any task of any event loop can use. Concurrent calls are batched.

    A canceled write can still commit. Its `CancelledError` then has an `OutcomeUnknownError` as
    its `__cause__`.
    """

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._native.close()

    async def get(
        self, key: Data, *, at_ts: int | None = None, max_staleness: float | None = None
    ) -> bytes | None:
        return await await_result(self._native.get(key, at_ts, max_staleness))

    async def get_many(
        self, keys: Iterable[Data], *, at_ts: int | None = None, max_staleness: float | None = None
    ) -> list[Row | None]:
        return await await_result(self._native.get_many(keys, at_ts, max_staleness))

    async def scan(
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
    ) -> AsyncIterator[Row]:
        request = encode_scan_request(prefix, start, end, page_size, reverse=reverse)
        scanner = self._native.create_scanner(request, check_limit(limit), at_ts, max_staleness)
        while call := scanner.read_page():
            for row in (await await_result(call)).rows:
                yield row

    async def scan_with_checkpoints(
        self, prefix: Data = b"", *, start: Data = b"", end: Data = b"", page_size: int = 10_000
    ) -> AsyncIterator[ScanPage]:
        request = encode_scan_request(prefix, start, end, page_size, needs_checkpoint=True)
        scanner = self._native.create_scanner(request, None, None, None)
        while call := scanner.read_page():
            yield await await_result(call)

    async def put(
        self,
        key: Data,
        value: Data,
        *,
        ttl: float | None = None,
        origin: Data = b"",
        partition_key: Data = b"",
    ) -> int:
        return await await_result(
            self._native.write(key, encode_put(value, ttl), origin, partition_key)
        )

    async def delete(self, key: Data, *, origin: Data = b"", partition_key: Data = b"") -> int:
        return await await_result(self._native.write(key, None, origin, partition_key))

    async def add(
        self,
        key: Data,
        delta: int,
        *,
        min: int | None = None,
        max: int | None = None,
        origin: Data = b"",
        partition_key: Data = b"",
    ) -> AddResult:
        return await await_result(
            self._native.add(key, Add(delta, min, max), origin, partition_key)
        )

    async def commit(
        self,
        writes: Mapping[Key, Data | Put | Add | None],
        *,
        conditions: Iterable[Condition] = (),
        origin: Data = b"",
        partition_key: Data = b"",
    ) -> CommitResult:
        return await await_result(self._native.commit(writes, conditions, origin, partition_key))

    async def resend_commit(self, request: torpor_pb2.CommitRequest) -> CommitResult:
        return await await_result(self._create_resend(request))

    async def run_transaction(
        self,
        body: Callable[[Transaction], Awaitable[Result]],
        *,
        origin: Data = b"",
        partition_key: Data = b"",
    ) -> Result:
        runner = open_runner(self._native, origin, partition_key)
        try:
            try:
                while attempt := await await_result(runner.advance()):
                    result = await Transaction(attempt)._run_body(body)
            finally:
                close_runner(runner)
            return result
        except BaseException as error:
            raise_failure(runner, error)

    async def subscribe(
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
        request = encode_subscription(
            prefixes, ranges, after, until_ts, initial_scan, old_values, skip_origins
        )
        feed = self._native.open_feed(request)
        if after is None:
            await await_result(feed.start())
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
        request = encode_consumer(
            name, shard, after, until_ts, old_values, skip_origins, needs_full_scan
        )
        return Feed(self._native.open_feed(request))

    async def watch(self, prefixes: Iterable[Data] = ()) -> Watch:
        return Watch(await await_result(self._native.watch(prefixes)))

    async def create_feed(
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
        request = encode_definition(
            name, prefixes, ranges, shard_count, shard_by, after, initial_scan, retain, max_hold
        )
        return await await_result(self._native.create_feed(request))

    async def list_feeds(self) -> list[torpor_pb2.NamedFeed]:
        return await await_result(self._native.list_feeds())

    async def seek_feed(
        self, name: str, after: int | str, *, shard: int | None = None
    ) -> torpor_pb2.NamedFeed:
        return await await_result(self._native.seek_feed(encode_seek(name, after, shard)))

    async def drop_feed(self, name: str) -> None:
        await await_result(self._native.drop_feed(name))
