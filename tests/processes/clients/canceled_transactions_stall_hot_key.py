"""After one slow transaction, asyncio timeouts keep all others on that key from committing.

Promise: transactions on a contended key take turns at a few hundred a second, and a slow or dead
client stalls its keys for only about 0.5 s (docs/limits.md#contended-keys).
Trigger: six clients, like the workers of a web service, together update one key 100 times a second,
each request under `asyncio.timeout(0.25)`. One transaction's body takes a second. From then on
every request times out or gets `ContendedError`. `--control` passes the same limit as the client's
`timeout` instead, so that nothing is canceled, and recovers within a second.
"""

import asyncio
import collections
import random
import sys
import time

import harness
import torpor

IS_CONTROL = "--control" in sys.argv
CLIENT_COUNT, REQUESTS_PER_S, REQUEST_TIMEOUT_S = 6, 100, 0.25
SLOW_BODY_TIME_S, RECOVERY_TIME_S, END_TIME_S = 3, 6, 14
KEY = "vessel/9/next-booking-number"


async def increment_number(txn):
    txn.put(KEY, str(int(await txn.get(KEY) or 0) + 1))


async def create_client(cluster, timeout_s):
    """Returns a client that has had a conflict on `KEY`, and therefore reserves it."""
    client = torpor.aio.Client(cluster.env["TORPOR_ENDPOINTS"], timeout=timeout_s)
    await asyncio.gather(*(client.run_transaction(increment_number) for _ in range(4)))
    return client


async def run_slow_transaction(client):
    async def read_and_wait(txn):
        await txn.get(KEY)
        await asyncio.sleep(1)

    await asyncio.sleep(SLOW_BODY_TIME_S)
    await client.run_transaction(read_and_wait)


async def run_service(cluster):
    """Counts the requests and their commits, by the second in which they began."""
    slow_client = await create_client(cluster, 10)
    timeout_s = REQUEST_TIMEOUT_S if IS_CONTROL else 10
    clients = [await create_client(cluster, timeout_s) for _ in range(CLIENT_COUNT)]
    request_counts, commit_counts = collections.Counter(), collections.Counter()

    async def handle_request(second):
        request_counts[second] += 1
        try:
            async with asyncio.timeout(None if IS_CONTROL else REQUEST_TIMEOUT_S):
                await random.choice(clients).run_transaction(increment_number)
        except (TimeoutError, torpor.TorporError):
            return
        commit_counts[second] += 1

    start_time = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(run_slow_transaction(slow_client))
        for index in range(END_TIME_S * REQUESTS_PER_S):
            await asyncio.sleep(start_time + index / REQUESTS_PER_S - time.monotonic())
            tasks.create_task(handle_request(index // REQUESTS_PER_S))
    return request_counts, commit_counts


with harness.Cluster(regions=1) as cluster:
    request_counts, commit_counts = asyncio.run(run_service(cluster))
    print("commits in each second:", [commit_counts[second] for second in range(END_TIME_S)])
    request_count, commit_count = (
        sum(counts[second] for second in range(RECOVERY_TIME_S, END_TIME_S))
        for counts in (request_counts, commit_counts)
    )
    harness.finish(
        commit_count >= 0.8 * request_count,
        f"expected: most of the {request_count} requests from {RECOVERY_TIME_S - SLOW_BODY_TIME_S} "
        f"s after the slow transaction commit; actual: {commit_count}",
    )
