"""A watch as an iterator of events."""

from typing import Self

from torpor import _native
from torpor._calls import await_result, wait_for_result
from torpor._types import Data, WatchEvent


class BaseWatch:
    def __init__(self, native: _native.Watch) -> None:
        self._native = native
        self._slot: list[WatchEvent] = []

    def add_prefix(self, prefix: Data) -> None:
        """Has no effect if `prefix` is already watched. Any thread may call it."""
        self._native.add_prefix(prefix)

    def remove_prefix(self, prefix: Data) -> None:
        """Events that are already on their way still arrive. Any thread may call it."""
        self._native.remove_prefix(prefix)

    def _take_event(self) -> WatchEvent | None:
        """A signal handler can raise at any call, so none follows the removal from the slot."""
        self._native.fill_slot(self._slot)
        if not self._slot:
            return None
        event = self._slot[0]
        del self._slot[0]
        return event


class Watch(BaseWatch):
    """An iterator of `WatchEvent`, from `Client.watch`. An interrupted wait loses no event."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> WatchEvent:
        while (event := self._take_event()) is None:
            if not wait_for_result(self._native.wait_for_event()):
                raise StopIteration
        return event

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        self._native.close()


class AsyncWatch(BaseWatch):
    """`torpor.Watch` for asyncio."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> WatchEvent:
        while (event := self._take_event()) is None:
            if not await await_result(self._native.wait_for_event()):
                raise StopAsyncIteration
        return event

    async def close(self) -> None:
        self._native.close()
