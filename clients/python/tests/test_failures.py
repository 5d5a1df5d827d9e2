"""Killed and paused stores."""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torpor
from local_cluster import TIMEOUT_S


def increment_counter(txn, key):
    count = int(txn.get(key) or 0) + 1
    txn.put(key, str(count))
    return count


@pytest.mark.parametrize(("fault", "repair"), [("kill", "start"), ("pause", "resume")])
def test_transactions_scans_and_feeds_outlast_each_store(cluster, client, prefix, fault, repair):
    """Every store fails in turn, so the one that the client uses does."""
    counter_key, row_prefix = prefix + b"counter", prefix + b"row/"
    row_keys = [row_prefix + b"%d" % index for index in range(4)]
    client.commit(dict.fromkeys(row_keys, ""))
    rows = client.scan(row_prefix, page_size=1)
    assert next(rows).key == row_keys[0]
    feed_name = f"counter-{fault}"
    client.create_feed(feed_name, [counter_key])
    feeds = [client.subscribe([counter_key]), client.consume_feed(feed_name)]
    counts, feed_counts, stop_event = [], [[], []], threading.Event()

    def write_counts():
        while not stop_event.is_set():
            counts.append(client.run_transaction(lambda txn: increment_counter(txn, counter_key)))

    def read_counts(index):
        for batch in feeds[index]:
            feed_counts[index] += [int(txn.changes[0].value) for txn in batch.transactions]
            if index == 1:
                feeds[index].acknowledge()

    def wait_for_feeds(count):
        deadline = time.monotonic() + TIMEOUT_S
        while min(map(len, feed_counts)) < count:
            for task in tasks:
                if task.done():
                    task.result()
            assert time.monotonic() < deadline, f"the feeds have not reached count {count}"
            time.sleep(0.02)

    with ThreadPoolExecutor(4) as pool, feeds[0], feeds[1], contextlib.ExitStack() as cleanup:
        cleanup.callback(stop_event.set)
        writers = [pool.submit(write_counts) for _ in range(2)]
        tasks = [*writers, pool.submit(read_counts, 0), pool.submit(read_counts, 1)]
        for store_name, row_key in zip(cluster.stores, row_keys[1:], strict=True):
            wait_for_feeds(len(counts) + 5)
            cluster.run_command(fault, store_name)
            try:
                assert next(rows).key == row_key
                wait_for_feeds(len(counts) + 5)
            finally:
                cluster.run_command(repair, store_name)
        stop_event.set()
        for writer in writers:
            writer.result()
        wait_for_feeds(len(counts))
    expected_counts = list(range(1, int(client.get(counter_key)) + 1))
    assert sorted(counts) == feed_counts[0] == feed_counts[1] == expected_counts
    client.drop_feed(feed_name)


def call_until_available(function):
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            return function()
        except torpor.UnavailableError:
            assert time.monotonic() < deadline


def test_timeout_raises_and_the_feed_continues_afterwards(cluster, client, prefix):
    commit_ts = client.put(prefix, "value")
    with (
        cluster.create_client(timeout=1) as new_client,
        cluster.create_client(timeout=1) as connected_client,
    ):
        started_feed = call_until_available(lambda: connected_client.subscribe([prefix]))
        new_feed = new_client.subscribe([prefix], after=commit_ts - 1, until_ts=commit_ts)
        with cluster.fail_stores("kill", "start"):
            with pytest.raises(torpor.UnavailableError, match=cluster.stores["store-1"]):
                new_client.get(prefix)
            # The client has never reached a store, so it has sent no commit.
            with pytest.raises(torpor.UnavailableError):
                new_client.put(prefix, "value")
            for feed in (new_feed, started_feed):
                with pytest.raises(torpor.UnavailableError):
                    list(feed)
        last_ts = client.put(prefix, "last")
        for feed, expected_ts in [(new_feed, commit_ts), (started_feed, last_ts)]:
            while not (transactions := call_until_available(feed.__next__).transactions):
                pass
            assert [txn.commit_ts for txn in transactions] == [expected_ts]


def test_resend_returns_the_first_outcome(cluster, client, prefix):
    """The stores are paused during each commit, and can still receive it afterwards."""
    keys = [prefix + b"commit", prefix + b"transaction"]
    conditions = [torpor.Condition.expect_absent(keys[0])]
    with cluster.create_client(timeout=2) as writer, contextlib.ExitStack() as faults:

        def increment_and_pause_stores(txn):
            txn.scan(prefix + b"unwritten/")
            increment_counter(txn, keys[1])
            faults.enter_context(cluster.fail_stores())

        call_until_available(lambda: writer.get(keys[0]))
        with cluster.fail_stores(), pytest.raises(torpor.OutcomeUnknownError) as commit_error:
            writer.commit(
                {keys[0]: torpor.Add(1), prefix: torpor.Put("", ttl=3600)},
                conditions=conditions,
                origin="app",
            )
        client.get(prefix)
        with pytest.raises(torpor.OutcomeUnknownError) as transaction_error:
            call_until_available(
                lambda: writer.run_transaction(increment_and_pause_stores, partition_key="p")
            )
        with pytest.raises(torpor.OutcomeUnknownError) as resend_error:
            writer.resend_commit(transaction_error.value.request)
        assert resend_error.value.request == transaction_error.value.request
    for key, raised in zip(keys, [commit_error, transaction_error], strict=True):
        request = raised.value.request
        first_ts = client.resend_commit(request).commit_ts
        assert client.get_many([key]) == [torpor.Row(key, b"1", first_ts)]
        client.put(key, "second")
        assert client.resend_commit(request).commit_ts == first_ts
        assert cluster.create_stub().Commit(request, timeout=TIMEOUT_S).commit_ts == first_ts
        assert client.get(key) == b"second"

    request.identity.id = bytes(16)
    request.identity.first_try_ms -= 3_600_000
    with pytest.raises(torpor.OutcomeUnknownError, match="retry window"):
        client.resend_commit(request)
    request.mutations[0].put.key += b"other"
    with pytest.raises(torpor.InvalidArgumentError, match="record_key"):
        client.resend_commit(request)


def test_reconnect_neither_fences_a_successor_nor_undoes_a_seek(cluster, client, prefix):
    names = ["replaced", "repositioned"]
    for name in names:
        client.create_feed(name, [prefix])
    old_consumers = [client.consume_feed(name) for name in names]
    for consumer in old_consumers:
        next(consumer)
    cluster.run_command("kill", "store-1")
    cluster.run_command("start", "store-1")
    client.seek_feed("repositioned", client.put(prefix, "skipped"))
    with client.consume_feed("replaced") as successor:
        next(successor)
        # Iterating after an error starts the Rust feed again.
        for consumer in old_consumers * 2:
            with pytest.raises(torpor.FencedError):
                list(consumer)
        successor.acknowledge()
    for name in names:
        client.drop_feed(name)


def test_hung_endpoints_are_skipped(cluster, client, prefix):
    client.put(prefix, "value")
    with contextlib.ExitStack() as cleanup:
        listeners = [
            cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(6)
        ]
        hung_addresses = [f"127.0.0.1:{it.getsockname()[1]}" for it in listeners]
        addresses = [*hung_addresses, *cluster.stores.values()]
        with torpor.Client(addresses, timeout=TIMEOUT_S, cluster_id=cluster.id) as client:
            assert client.get(prefix) == b"value"


def test_body_can_run_for_longer_than_the_timeout(cluster, client, prefix):
    def increment_slowly(txn):
        time.sleep(2.1)
        increment_counter(txn, prefix)

    with cluster.create_client(timeout=2) as writer:
        call_until_available(lambda: writer.get(prefix))
        writer.run_transaction(increment_slowly)
    assert client.get(prefix) == b"1"
