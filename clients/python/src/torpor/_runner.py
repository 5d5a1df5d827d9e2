"""Runs a transaction until it commits: optimistically at first, and in turn after a conflict."""

import time
from collections.abc import Callable
from typing import TypeVar

from torpor._connection import Backoff, Connection
from torpor._errors import ConflictError
from torpor._messages import Data
from torpor._reserver import Reserver
from torpor._transaction import MAX_RESERVED_KEYS, Transaction

Result = TypeVar("Result")

CONTENDED_KEY_LIFETIME_S = 60.0
MAX_CONTENDED_KEY_COUNT = 1024


class Runner:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._reserver = Reserver(connection)
        # Each with its expiry. A race of two threads costs one conflict or one reservation.
        self._contended_keys: dict[bytes, float] = {}

    def run_transaction(
        self, body: Callable[[Transaction], Result], origin: Data, partition_key: Data
    ) -> Result:
        backoff = Backoff(self._connection.timeout)
        keys_to_reserve: list[bytes] = []
        while True:
            transaction = Transaction(
                self._connection, self._reserver, keys_to_reserve, self._contended_keys
            )
            try:
                result = transaction._run_body(body)
                try:
                    transaction._commit(origin, partition_key)
                    return result
                except ConflictError:
                    is_rerun = bool(keys_to_reserve)
                    keys_to_reserve = self._choose_keys_to_reserve(transaction, is_rerun)
                    # The first rerun waits in the keys' queues, so it needs no backoff.
                    if (is_rerun or not keys_to_reserve) and not backoff.wait_for_retry():
                        raise
            finally:
                transaction._release_keys()

    def _choose_keys_to_reserve(self, transaction: Transaction, is_rerun: bool) -> list[bytes]:
        """Returns the keys that were read and written, and if necessary the other read keys."""
        read_keys, writes = transaction._read_values, transaction._writes
        keys = [key for key in read_keys if key in writes][:MAX_RESERVED_KEYS]
        if len(self._contended_keys) >= MAX_CONTENDED_KEY_COUNT:
            self._contended_keys.clear()
        expiry = time.monotonic() + CONTENDED_KEY_LIFETIME_S
        self._contended_keys.update(dict.fromkeys(keys, expiry))
        if is_rerun or not keys:
            keys += [key for key in read_keys if key not in writes]
        return keys
