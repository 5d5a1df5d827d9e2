"""The argument of a transaction's body. The Rust client holds its snapshot and its writes."""

import sys
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Self, TypeVar

from torpor import _native
from torpor._calls import await_result, wait_for_result
from torpor._deferred import ASYNC_TYPES, find_deferred_work
from torpor._requests import check_limit
from torpor._types import Add, Data, encode_put

Result = TypeVar("Result")


class BaseTransaction:
    def __init__(self, attempt: _native.Attempt) -> None:
        self._attempt: _native.Attempt | None = attempt

    def put(self, key: Data, value: Data, *, ttl: float | None = None) -> None:
        self._get_attempt().write(key, encode_put(value, ttl))

    def delete(self, key: Data) -> None:
        self._get_attempt().write(key, None)

    def add(self, key: Data, delta: int, *, min: int | None = None, max: int | None = None) -> None:
        """Buffers an `Add`, which reads nothing. A failed bound ends in `OutOfBoundsError`."""
        self._get_attempt().write(key, Add(delta, min, max))

    def _get_attempt(self) -> _native.Attempt:
        if self._attempt is None:
            raise ValueError("the transaction is used after its body has returned or raised")
        return self._attempt

    def _check_result(self, result: object, is_referenced: bool) -> None:
        """Raises `TypeError` if the body defers work to `result`, which the commit would omit."""
        # Without a reference to the transaction, a lazy result only presents completed reads.
        deferred = find_deferred_work(result, self) if is_referenced else None
        if isinstance(result, ASYNC_TYPES):
            deferred = result
        if deferred is not None:
            if isinstance(deferred, Coroutine):
                deferred.close()
            raise TypeError(
                f"body returned an object of type {type(deferred).__name__}, so nothing was "
                "written; expected a function that finishes its reads and writes before it "
                "returns, and that is async only with torpor.aio"
            )


class Transaction(BaseTransaction):
    """The argument of a `Client.run_transaction` body. Its reads see its own writes."""

    def get(self, key: Data) -> bytes | None:
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[Data]) -> list[bytes | None]:
        """Returns the values in the order of `keys`."""
        return wait_for_result(self._get_attempt().get_many(keys))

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
        call = self._get_attempt().scan(prefix, start, end, reverse, check_limit(limit))
        return wait_for_result(call)

    def _run_body(self, body: Callable[[Self], Result]) -> Result:
        reference_count = sys.getrefcount(self)
        try:
            result = body(self)
        finally:
            self._attempt = None
        is_referenced = sys.getrefcount(self) > reference_count
        self._check_result(result, is_referenced)
        return result


class AsyncTransaction(BaseTransaction):
    """`torpor.Transaction` for asyncio. Reads are awaited, and writes are not."""

    async def get(self, key: Data) -> bytes | None:
        return (await self.get_many([key]))[0]

    async def get_many(self, keys: Iterable[Data]) -> list[bytes | None]:
        return await await_result(self._get_attempt().get_many(keys))

    async def scan(
        self,
        prefix: Data = b"",
        *,
        start: Data = b"",
        end: Data = b"",
        reverse: bool = False,
        limit: int | None = None,
    ) -> list[tuple[bytes, bytes]]:
        call = self._get_attempt().scan(prefix, start, end, reverse, check_limit(limit))
        return await await_result(call)

    async def _run_body(self, body: Callable[[Self], Awaitable[Result]]) -> Result:
        reference_count = sys.getrefcount(self)
        try:
            result = await body(self)
        finally:
            self._attempt = None
        is_referenced = sys.getrefcount(self) > reference_count
        self._check_result(result, is_referenced)
        return result
