"""Times the client beside the generated stubs, asyncio gets in each zone, and a hot counter."""

import asyncio
import os
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from local_cluster import TIMEOUT_S, LocalCluster
from torpor import Client, ContendedError, Transaction, aio
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

ROUND_COUNT = 3
DURATION_S = 4.0
SCAN_ROW_COUNT = 200_000
SMALL_VALUE = os.urandom(256)
LARGE_VALUE = os.urandom(1 << 20)
REGION_KEYS = [b"bench/%010d/key" % index for index in range(100)]


class StubClient:
    """The same requests with no deadline, identity or retry."""

    def __init__(self, stub: torpor_pb2_grpc.TorporStub) -> None:
        self._stub = stub

    def get(self, key: bytes) -> bytes:
        return self._stub.Get(torpor_pb2.GetRequest(key=key)).row.value

    def put(self, key: bytes, value: bytes) -> int:
        return self._stub.Put(torpor_pb2.PutRequest(key=key, value=value)).commit_ts

    def commit(self, writes: dict[bytes, bytes]) -> bool:
        request = torpor_pb2.CommitRequest()
        for key, value in writes.items():
            put = request.mutations.add().put
            put.key, put.value = key, value
        return self._stub.Commit(request).committed

    def scan(self, prefix: bytes) -> list[tuple[bytes, bytes, int]]:
        request, rows = torpor_pb2.ScanRequest(prefix=prefix, limit=10_000), []
        while True:
            page = self._stub.Scan(request)
            rows += [(row.key, row.value, row.commit_ts) for row in page.rows]
            if not page.next_page_token:
                return rows
            request.page_token = page.next_page_token


# Each has a name, a repeat count for each round, and a function that is true for a correct result.
OPERATIONS: list[tuple[str, int, Callable[[Client | StubClient], object]]] = [
    ("Put, 256 bytes", 500, lambda it: it.put(b"small", SMALL_VALUE)),
    ("Get, 256 bytes", 500, lambda it: it.get(b"small") == SMALL_VALUE),
    ("Put, 1 MiB", 15, lambda it: it.put(b"large", LARGE_VALUE)),
    ("Get, 1 MiB", 50, lambda it: it.get(b"large") == LARGE_VALUE),
    ("Commit, 100 regions", 50, lambda it: it.commit(dict.fromkeys(REGION_KEYS, SMALL_VALUE))),
    ("Scan, 200,000 rows", 3, lambda it: len(list(it.scan(b"row/"))) == SCAN_ROW_COUNT),
]


def compare_clients(client: Client, stub_client: StubClient) -> None:
    for start in range(0, SCAN_ROW_COUNT, 5000):
        client.commit(
            {b"row/%010d" % index: os.urandom(256) for index in range(start, start + 5000)}
        )
    print("| Median of each round, in ms | Client | Stubs |")
    for name, repeat_count, run_operation in OPERATIONS:
        medians: list[list[str]] = [[], []]
        for _ in range(ROUND_COUNT):
            durations: list[list[float]] = [[], []]
            for index in [0, 1] * repeat_count:
                start_time = time.perf_counter()
                assert run_operation((client, stub_client)[index]), f"{name}: wrong result"
                durations[index].append((time.perf_counter() - start_time) * 1000)
            for index in (0, 1):
                medians[index].append(f"{statistics.median(durations[index]):.3g}")
        print(f"| {name} | {', '.join(medians[0])} | {', '.join(medians[1])} |")


async def measure_async_gets(cluster: LocalCluster, zone: str, task_count: int) -> None:
    """Each task reads 10,000 keys in 100 regions in a closed loop, and checks each value."""
    keys = [key + b"%d" % index for index in range(100) for key in REGION_KEYS]
    async with aio.Client(cluster.stores.values(), zone=zone, timeout=TIMEOUT_S) as client:
        await client.commit({key: key + SMALL_VALUE for key in keys})
        old_counts, start_time, start_cpu_s = (
            cluster.count_reads(),
            time.monotonic(),
            time.process_time(),
        )

        async def run_gets(offset: int) -> int:
            count = 0
            while time.monotonic() < start_time + DURATION_S:
                key = keys[(offset * 997 + count) % len(keys)]
                assert await client.get(key) == key + SMALL_VALUE
                count += 1
            return count

        get_count = sum(await asyncio.gather(*map(run_gets, range(task_count))))
    rate, cpu_us = (
        get_count / (time.monotonic() - start_time),
        (time.process_time() - start_cpu_s) * 1e6,
    )
    counts = {name: count - old_counts[name] for name, count in cluster.count_reads().items()}
    local_share = counts[zone] / sum(counts.values())
    print(f"| {zone} | {task_count} | {rate:.0f} | {cpu_us / get_count:.1f} | {local_share:.4f} |")


def measure_counter(client: Client, thread_count: int) -> None:
    """Each thread increments one shared counter in a closed loop."""
    key, barrier = b"counter/%d" % thread_count, threading.Barrier(thread_count + 1)

    def run_increments() -> tuple[int, int, int]:
        attempt_count = commit_count = refusal_count = 0

        def increment_counter(txn: Transaction) -> None:
            nonlocal attempt_count
            attempt_count += 1
            txn.put(key, str(int(txn.get(key) or 0) + 1))

        barrier.wait()
        end_time = time.monotonic() + DURATION_S
        while time.monotonic() < end_time:
            try:
                client.run_transaction(increment_counter)
                commit_count += 1
            except ContendedError:
                refusal_count += 1
                time.sleep(1)
        return attempt_count, commit_count, refusal_count

    with ThreadPoolExecutor(thread_count) as pool:
        tasks = [pool.submit(run_increments) for _ in range(thread_count)]
        start_time = time.monotonic()
        barrier.wait()
        attempts, commits, refusals = zip(*(task.result() for task in tasks), strict=True)
        rate = sum(commits) / (time.monotonic() - start_time)
    assert client.get(key) == b"%d" % sum(commits), "the counter differs from the commit count"
    print(
        f"| {thread_count} | {rate:.0f} | {sum(attempts) / sum(commits):.2f} "
        f"| {min(commits)} | {sum(refusals)} |"
    )


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory)) as cluster:
        address = cluster.stores["store-1"]
        options = [("grpc.enable_http_proxy", 0)]
        with (
            Client(address, zone=cluster.store_nodes[0]["zone"], timeout=TIMEOUT_S) as client,
            grpc.insecure_channel(address, options) as channel,
        ):
            if "--counter-only" not in sys.argv:
                compare_clients(client, StubClient(torpor_pb2_grpc.TorporStub(channel)))
                print("| Zone | Tasks | Gets/s | CPU µs per get | Share in the zone |")
                for task_count in (1, 64, 512):
                    for node in cluster.store_nodes:
                        asyncio.run(measure_async_gets(cluster, node["zone"], task_count))
            print("| Threads | Commits/s | Attempts per commit | Least of a thread | Refusals |")
            for thread_count in (1, 64, 1000):
                measure_counter(client, thread_count)


if __name__ == "__main__":
    main()
