"""A Python client under steady load never connects again once its first call has timed out.

Promise: a client needs only one reachable endpoint, and a call fails only if the cluster is unreachable
for its `timeout` (clients/python/README.md#failover-and-errors, docs/api.md#the-rust-client).
Trigger: a service starts, or forks a worker, during an outage that outlasts `timeout`. Its requests keep
arriving, here 300 a second, and the round trip to the endpoints is 4 ms. After the cluster has returned,
every request still raises `UnavailableError`, for as long as the load lasts. `--control` makes one call
before the outage.
"""

import asyncio
import collections
import multiprocessing
import sys
import time

import delay_proxy
import harness
import torpor

IS_CONTROL = "--control" in sys.argv
REQUESTS_PER_S, ROUND_TRIP_S = 300, 0.004
TIMEOUT_S, OUTAGE_S, RECOVERY_S, MEASUREMENT_S = 2, 3, 6, 10
ENDPOINTS = "127.0.0.2:7400,127.0.0.2:7403,127.0.0.2:7406"


async def run_service(cluster):
    """Returns the results of the requests that begin after the recovery, and that of a new client."""
    client, results = torpor.aio.Client(ENDPOINTS, timeout=TIMEOUT_S), collections.Counter()
    if IS_CONTROL:
        await client.get("shipment/17")
    for node in cluster.list_nodes():
        cluster.control_node("pause", node)

    async def handle_request(is_measured):
        try:
            result = repr(await client.get("shipment/17"))
        except torpor.TorporError as error:
            result = type(error).__name__
        results[result] += is_measured

    async def end_outage():
        await asyncio.sleep(OUTAGE_S)
        for node in cluster.list_nodes():
            await asyncio.to_thread(cluster.control_node, "resume", node)
        await asyncio.sleep(RECOVERY_S)
        return await torpor.aio.Client(ENDPOINTS, timeout=TIMEOUT_S).get("shipment/17")

    start_time = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        new_client_task = tasks.create_task(end_outage())
        for index in range((OUTAGE_S + RECOVERY_S + MEASUREMENT_S) * REQUESTS_PER_S):
            await asyncio.sleep(start_time + index / REQUESTS_PER_S - time.monotonic())
            is_measured = index >= (OUTAGE_S + RECOVERY_S) * REQUESTS_PER_S
            tasks.create_task(handle_request(is_measured))
    return dict(+results), new_client_task.result()


with harness.Cluster(regions=1) as cluster:
    cluster.run_command("put", "shipment/17", "loaded")
    delay_proxy.round_trips_s["client"] = ROUND_TRIP_S
    proxy = multiprocessing.Process(target=lambda: asyncio.run(delay_proxy.run_proxy()))
    proxy.start()
    try:
        time.sleep(0.5)
        results, new_client_value = asyncio.run(run_service(cluster))
    finally:
        proxy.kill()
    harness.finish(
        list(results) == ["b'loaded'"],
        f"expected: every get from {RECOVERY_S} s after the outage returns {new_client_value}, as in "
        f"a new client; actual: {results}",
    )
