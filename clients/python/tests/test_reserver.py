"""The queue of one client's threads, over a mock connection."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from torpor import ContendedError
from torpor._reserver import MAX_CALLS_PER_KEY_SET, Reserver


class MockConnection:
    """Holds each reservation of the key `hot` until `responses` is released."""

    def __init__(self):
        self.timeout = 60
        self.calls, self.responses = threading.Semaphore(0), threading.Semaphore(0)

    def fetch_cluster_time_ms(self):
        return 1

    def fetch_rows(self, request):
        if request.keys == [b"hot"]:
            self.calls.release()
            assert self.responses.acquire(timeout=60)


def test_threads_above_the_call_limit_wait_in_the_client():
    connection, thread_count = MockConnection(), MAX_CALLS_PER_KEY_SET + 10
    reserver = Reserver(connection)
    with ThreadPoolExecutor(thread_count) as pool:
        tasks = [pool.submit(reserver.reserve_keys, [b"hot"]) for _ in range(MAX_CALLS_PER_KEY_SET)]
        assert all(connection.calls.acquire(timeout=60) for _ in tasks)
        connection.timeout = 0.01
        reserver.reserve_keys([b"cold"])
        with pytest.raises(ContendedError, match="hot"):
            reserver.reserve_keys([b"hot"])
        with pytest.raises(ContendedError):
            Reserver(connection).reserve_keys([b"hot"])

        connection.timeout = 60
        tasks += [pool.submit(reserver.reserve_keys, [b"hot"]) for _ in range(10)]
        connection.responses.release()
        assert connection.calls.acquire(timeout=60)
        assert not connection.calls.acquire(timeout=0.1)
        connection.responses.release(thread_count)
        assert len({task.result()[0].id for task in tasks}) == thread_count
