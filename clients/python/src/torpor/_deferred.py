"""Finds work that a transaction body has left in its result, and that the commit would omit."""

import contextlib
import gc
from collections.abc import AsyncIterator, Awaitable, Iterator
from concurrent.futures import Future
from types import ModuleType

ASYNC_TYPES = (Awaitable, Future)
LAZY_TYPES = (
    Iterator,
    AsyncIterator,
    contextlib.AbstractContextManager,
    contextlib.AbstractAsyncContextManager,
)


def find_deferred_work(result: object, transaction: object) -> object | None:
    """Returns a callable, lazy or awaitable object in `result` that refers to `transaction`."""
    # Each object has the outermost deferring object on its path from `result`.
    pending: list[tuple[object, object | None]] = [(result, None)]
    visited: set[tuple[int, bool]] = set()
    while pending:
        value, deferring = pending.pop()
        if value is transaction:
            if deferring is not None:
                return deferring
            continue
        if deferring is None and (callable(value) or isinstance(value, ASYNC_TYPES + LAZY_TYPES)):
            deferring = value
        state = (id(value), deferring is None)
        if state not in visited and not is_namespace(value):
            visited.add(state)
            pending.extend((it, deferring) for it in gc.get_referents(value) if gc.is_tracked(it))
    return None


def is_namespace(value: object) -> bool:
    """Classes, modules and their globals lead to every object of the program."""
    return isinstance(value, (type, ModuleType)) or (type(value) is dict and "__spec__" in value)
