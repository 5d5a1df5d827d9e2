"""The asyncio client."""

import asyncio
import functools
import gc
import inspect
import os
import time

import pytest
import torpor
from local_cluster import TIMEOUT_S


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        asyncio.run(test(**fixtures))

    return run_test


@pytest.fixture
def client(cluster):
    client = torpor.aio.Client(cluster.stores.values(), timeout=TIMEOUT_S)
    yield client
    asyncio.run(client.close())


@pytest.mark.parametrize("name", ["Client", "Feed", "Transaction", "Watch"])
def test_methods_match_those_of_the_synchronous_class(name):
    def describe_methods(module):
        methods = inspect.getmembers(getattr(module, name), inspect.isfunction)
        return {
            method_name: [
                (it.name, it.kind, it.default)
                for it in inspect.signature(method).parameters.values()
            ]
            for method_name, method in methods
            if not method_name.startswith("_")
        }

    assert describe_methods(torpor.aio) == describe_methods(torpor)


@run_in_event_loop
async def test_puts_far_beyond_the_stores_queues_wait_instead_of_failing(client, prefix):
    puts = (client.put(prefix + b"%06d" % index, b"v") for index in range(100_000))
    assert len(set(await asyncio.gather(*puts))) == 100_000


@run_in_event_loop
async def test_concurrent_calls_get_their_own_results(client, prefix):
    keys = [prefix + b"%04d" % index for index in range(1000)]
    timestamps = await asyncio.gather(*(client.put(key, key) for key in keys))
    assert await asyncio.gather(*map(client.get, keys)) == keys
    rows = list(map(torpor.Row, keys, keys, timestamps))
    assert await client.get_many(keys) == rows
    assert [row async for row in client.scan(prefix, page_size=300)] == rows
    assert [row async for page in client.scan_with_checkpoints(prefix) for row in page.rows] == rows
    await client.delete(keys[0])
    assert (await client.add(keys[0], 5)).value == 5
    assert not await client.commit({}, conditions=[torpor.Condition.expect_absent(keys[0])])
    with pytest.raises(torpor.InvalidArgumentError):
        await client.get("")


@run_in_event_loop
async def test_concurrent_transactions_are_serialized(client, prefix):
    async def increment_counter(txn, key):
        count = int(await txn.get(key) or 0) + 1
        txn.put(key, str(count))
        return count

    async def increment_counters(txn):
        await asyncio.gather(*(increment_counter(txn, prefix + name) for name in (b"a", b"b")))
        return [int(value) for _, value in await txn.scan(prefix)]

    counts = await asyncio.gather(*(client.run_transaction(increment_counters) for _ in range(8)))
    assert sorted(counts) == [[count, count] for count in range(1, 9)]


@run_in_event_loop
async def test_more_transactions_than_a_key_admits_wait_in_the_client(cluster, prefix):
    async def increment_counter(txn):
        txn.put(prefix, str(int(await txn.get(prefix) or 0) + 1))

    # The transactions commit one after another, so the last one waits for all others.
    async with torpor.aio.Client(cluster.stores.values(), timeout=300) as client:
        await asyncio.gather(*(client.run_transaction(increment_counter) for _ in range(1500)))
        assert await client.get(prefix) == b"1500"


@run_in_event_loop
async def test_transactions_above_32_wait_in_the_client_until_the_timeout(cluster, prefix):
    async with torpor.aio.Client(cluster.stores.values(), timeout=2) as client:
        while (await asyncio.gather(client.get(prefix), return_exceptions=True)) != [None]:
            pass
        with cluster.fail_stores():
            tasks = [client.run_transaction(lambda txn: txn.get(prefix)) for _ in range(200)]
            errors = await asyncio.gather(*tasks, return_exceptions=True)
    assert all(isinstance(error, torpor.UnavailableError) for error in errors)
    has_waited = ["no store answered the reads" in str(error) for error in errors]
    assert has_waited.count(False) == 32


@run_in_event_loop
async def test_body_that_does_not_finish_its_work_writes_nothing(client, prefix):
    async def write_key(txn):
        txn.put(prefix, "value")

    async def return_coroutine(txn):
        txn.put(prefix, "value")
        return [write_key(txn)]

    async def write_in_generator(txn):
        yield txn.put(prefix, "value")

    for body in (return_coroutine, write_in_generator, lambda txn: txn.put(prefix, "value")):
        with pytest.raises(TypeError):
            await client.run_transaction(body)
    assert await client.get(prefix) is None


@run_in_event_loop
async def test_canceled_write_has_an_unknown_outcome(cluster, client, prefix):
    await client.delete(prefix)
    with cluster.fail_stores(), pytest.raises(TimeoutError) as raised:
        async with asyncio.timeout(0.5):
            await client.add(prefix, 1)
    commit_ts = (await client.resend_commit(raised.value.__cause__.__cause__.request)).commit_ts
    assert await client.get_many([prefix]) == [torpor.Row(prefix, b"1", commit_ts)]


@run_in_event_loop
async def test_canceled_waits_of_a_feed_lose_nothing(client, prefix):
    await client.create_feed("canceled", [prefix])
    expected_timestamps, timestamps = [], []
    async with client.consume_feed("canceled") as feed, asyncio.timeout(TIMEOUT_S):
        await anext(feed)
        while len(timestamps) < 200:
            if len(expected_timestamps) < 200:
                expected_timestamps.append(await client.put(prefix, ""))
            wait = asyncio.ensure_future(anext(feed))
            await asyncio.sleep(0.002)
            if not wait.cancel():
                timestamps += [txn.commit_ts for txn in wait.result().transactions]
        await feed.acknowledge()
    assert timestamps == expected_timestamps
    [named_feed] = [it for it in await client.list_feeds() if it.name == "canceled"]
    assert named_feed.shards[0].acknowledged_ts >= timestamps[-1]
    await client.seek_feed("canceled", timestamps[0])
    await client.drop_feed("canceled")


def test_closed_event_loops_release_their_descriptors(client, prefix):
    def count_descriptors():
        gc.collect()
        return len(os.listdir("/proc/self/fd"))

    asyncio.run(client.get(prefix))
    old_count = count_descriptors()
    for _ in range(50):
        asyncio.run(client.get(prefix))
    # The client can open a few more connections.
    assert count_descriptors() < old_count + 25


@run_in_event_loop
async def test_full_send_queue_fails_no_write_before_its_timeout(cluster, prefix):
    """Paused stores refuse nothing, so an early error is the client's own."""
    async with torpor.aio.Client(cluster.stores.values(), timeout=2) as client:

        async def measure_failure_time(key):
            start_time = time.monotonic()
            with pytest.raises(torpor.TorporError):
                await client.put(key, bytes(1 << 20))
            return time.monotonic() - start_time

        while isinstance(
            (await asyncio.gather(client.delete(prefix), return_exceptions=True))[0], Exception
        ):
            pass
        with cluster.fail_stores():
            durations_s = await asyncio.gather(*(measure_failure_time(prefix) for _ in range(60)))
    assert min(durations_s) > 1.9
