"""Sends the reservations of one client's threads."""

import contextlib
import os
import threading
from collections import deque
from collections.abc import Iterator
from typing import ClassVar

from torpor._connection import Connection
from torpor._errors import ContendedError
from torpor.v1 import torpor_pb2

# Threads in gRPC calls compete for the interpreter lock. Hundreds of them delay the thread that
# holds the keys until its reservation expires.
MAX_CALLS_PER_KEY_SET = 32


class Reserver:
    # All clients share the queues, because they share the interpreter lock.
    _lock = threading.Lock()
    # One event for each thread, in order of arrival. The first MAX_CALLS_PER_KEY_SET are set.
    _queues: ClassVar[dict[frozenset[bytes], deque[threading.Event]]] = {}

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        # Has `first_try_ms` if the thread's previous reservation was refused.
        self._refusal = threading.local()

    def reserve_keys(
        self, keys: list[bytes]
    ) -> tuple[torpor_pb2.TxnIdentity, torpor_pb2.MultiGetResponse]:
        """Waits for a turn at `keys`, and returns the identity for the commit, and their rows."""
        now_ms = self._connection.fetch_cluster_time_ms()
        # A full queue admits the oldest reservations, so a refused thread keeps its age.
        first_try_ms = vars(self._refusal).pop("first_try_ms", now_ms)
        owner = torpor_pb2.TxnIdentity(id=os.urandom(16), first_try_ms=first_try_ms)
        request = torpor_pb2.MultiGetRequest(keys=keys, reserve_for=owner)
        try:
            with self._limit_calls(keys):
                response = self._connection.fetch_rows(request)
        except ContendedError:
            self._refusal.first_try_ms = first_try_ms
            raise
        # The commit's retry window starts when it is sent.
        return torpor_pb2.TxnIdentity(id=owner.id), response

    @contextlib.contextmanager
    def _limit_calls(self, keys: list[bytes]) -> Iterator[None]:
        key_set, event = frozenset(keys), threading.Event()
        with self._lock:
            queue = self._queues.setdefault(key_set, deque())
            queue.append(event)
            if len(queue) <= MAX_CALLS_PER_KEY_SET:
                event.set()
        try:
            if not event.wait(self._connection.timeout):
                raise ContendedError(
                    f"overloaded: the keys {keys!r} have more waiting threads than they can serve "
                    f"within the timeout of {self._connection.timeout} s; write them less often"
                )
            yield
        finally:
            with self._lock:
                queue.remove(event)
                if len(queue) >= MAX_CALLS_PER_KEY_SET:
                    queue[MAX_CALLS_PER_KEY_SET - 1].set()
                elif not queue:
                    del self._queues[key_set]
