"""The change feed as an iterator of batches."""

from typing import Self

from torpor import _native
from torpor._calls import await_result, wait_for_result
from torpor._types import FeedBatch


class BaseFeed:
    def __init__(self, native: _native.Feed) -> None:
        self._native = native
        self._slot: list[FeedBatch] = []

    def _take_batch(self) -> FeedBatch | None:
        """A signal handler can raise at any call, so none follows the removal from the slot."""
        self._native.fill_slot(self._slot)
        if not self._slot:
            return None
        batch = self._slot[0]
        del self._slot[0]
        return batch


class Feed(BaseFeed):
    """An iterator of `FeedBatch`, from `Client.subscribe` or `Client.consume_feed`.

    Only whole batches are returned, so resuming after a failure repeats and skips nothing. After
    `UnavailableError` or an interruption, iterating again continues the feed.
    """

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> FeedBatch:
        while (batch := self._take_batch()) is None:
            if not wait_for_result(self._native.wait_for_batch()):
                raise StopIteration
        return batch

    def acknowledge(self) -> None:
        """Records in the cluster that every batch returned so far has been processed."""
        wait_for_result(self._native.acknowledge(self._slot))

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        self._native.close()


class AsyncFeed(BaseFeed):
    """`torpor.Feed` for asyncio. Canceling the wait for a batch loses nothing."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> FeedBatch:
        while (batch := self._take_batch()) is None:
            if not await await_result(self._native.wait_for_batch()):
                raise StopAsyncIteration
        return batch

    async def acknowledge(self) -> None:
        await await_result(self._native.acknowledge(self._slot))

    async def close(self) -> None:
        self._native.close()
