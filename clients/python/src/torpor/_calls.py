"""Waits for a call of the extension module, in a thread or in an event loop."""

import asyncio
import os
import threading
import weakref
from typing import Any, NoReturn, TypeVar

from torpor import _native
from torpor._errors import raise_outcome_unknown

Result = TypeVar("Result")

# Signal handlers run only in the main thread, and only between two waits.
MAIN_THREAD_WAIT_MS = 50
OTHER_THREAD_WAIT_MS = 3_600_000


class Dispatcher:
    """Completes the futures of one event loop, which keeps it alive until the loop is closed."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.queue = _native.CompletionQueue()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.queue.fileno(), self._complete_futures)

    def _complete_futures(self) -> None:
        for token in self.queue.take_tokens():
            future = self.futures.pop(token, None)
            if future is not None and not future.done():
                future.set_result(None)


# By the ID of the event loop.
_dispatchers: weakref.WeakValueDictionary[int, Dispatcher] = weakref.WeakValueDictionary()
os.register_at_fork(after_in_child=_dispatchers.clear)


def wait_for_result(call: "_native.Call[Result]") -> Result:
    is_main_thread = threading.get_ident() == threading.main_thread().ident
    try:
        while not call.wait(MAIN_THREAD_WAIT_MS if is_main_thread else OTHER_THREAD_WAIT_MS):
            pass
        return call.take_result()
    except BaseException as error:
        abort_call(call, error)


async def await_result(call: "_native.Call[Result]") -> Result:
    loop = asyncio.get_running_loop()
    if (dispatcher := _dispatchers.get(id(loop))) is None:
        dispatcher = _dispatchers[id(loop)] = Dispatcher(loop)
    future = loop.create_future()
    # The entry stays until the call has ended, so no other future gets its ID.
    dispatcher.futures[id(future)] = future
    try:
        call.start(dispatcher.queue, id(future))
        await future
        return call.take_result()
    except BaseException as error:
        abort_call(call, error)


def abort_call(call: "_native.Call[Any]", error: BaseException) -> NoReturn:
    call.abort()
    raise_failure(call, error)


def raise_failure(sender: "_native.Call[Any] | _native.Runner", error: BaseException) -> NoReturn:
    """Raises `error`, or `OutcomeUnknownError` if a request of `sender` may have committed.

    A signal handler can raise after any call, so every call that follows a commit is inside a `try`
    that ends here.
    """
    if (request := sender.get_sent_request()) is not None:
        raise_outcome_unknown(request, error)
    raise error
