"""Killed and paused stores, and responses that are lost after a commit."""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import grpc
import pytest
import torpor
from local_cluster import TIMEOUT_S
from torpor.v1 import torpor_pb2_grpc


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


CONTENDED_TRAILERS = [("torpor-error-code", "overloaded"), ("torpor-contended", "true")]


class LossyProxy(torpor_pb2_grpc.TorporServicer):
    """Forwards calls to a store. Each item of `commit_faults` replaces one commit's response."""

    def __init__(self, stub):
        self.stub = stub
        self.commit_faults = []
        self.txn_ids = []
        self.attempts = []
        self.time_errors_ms = []
        self.reserved_ids = []
        self.reserved_first_try_ms = []
        self.reservation_refusal_count = 0
        self.feed_call_count = 0

    def MultiGet(self, request, context):
        if request.HasField("reserve_for"):
            self.reserved_ids.append(request.reserve_for.id)
            self.reserved_first_try_ms.append(request.reserve_for.first_try_ms)
            if self.reservation_refusal_count:
                self.reservation_refusal_count -= 1
                context.set_trailing_metadata(CONTENDED_TRAILERS)
                context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "contended")
        return self.stub.MultiGet(request, timeout=TIMEOUT_S)

    def GetTimestamp(self, request, context):
        response = self.stub.GetTimestamp(request, timeout=TIMEOUT_S)
        response.time_ms += self.time_errors_ms.pop(0) if self.time_errors_ms else 0
        return response

    def Commit(self, request, context):
        self.txn_ids.append(request.identity.id)
        self.attempts.append(request.identity.attempt)
        fault = self.commit_faults.pop(0) if self.commit_faults else None
        if fault == "waiting":
            time.sleep(2.2)
        elif fault not in (None, "lost"):
            trailers = [("torpor-error-code", fault)]
            if fault == "contended":
                trailers = CONTENDED_TRAILERS
            context.set_trailing_metadata(trailers)
            context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, fault)
        try:
            response = self.stub.Commit(request, timeout=TIMEOUT_S)
        except grpc.RpcError as error:
            context.set_trailing_metadata(error.trailing_metadata())
            context.abort(error.code(), error.details())
        if fault == "lost":
            context.abort(grpc.StatusCode.UNAVAILABLE, "the response is lost")
        return response

    def Feed(self, request, context):
        """Breaks the first call between a transaction and its checkpoint."""
        self.feed_call_count += 1
        for response in self.stub.Feed(request, timeout=TIMEOUT_S):
            for event in response.events:
                yield type(response)(events=[event], session=response.session)
                if event.HasField("txn") and self.feed_call_count == 1:
                    context.abort(grpc.StatusCode.UNAVAILABLE, "the stream is broken")


@pytest.fixture
def proxy(cluster):
    address = cluster.stores["store-1"]
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        proxy = LossyProxy(torpor_pb2_grpc.TorporStub(channel))
        server = grpc.server(ThreadPoolExecutor(8))
        torpor_pb2_grpc.add_TorporServicer_to_server(proxy, server)
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        with torpor.Client(f"127.0.0.1:{port}", timeout=TIMEOUT_S) as proxy.client:
            yield proxy
        server.stop(None).wait()


def test_lost_response_resends_the_same_id(client, proxy, prefix):
    proxy.commit_faults = ["lost", "overloaded", "lost"]
    assert proxy.client.run_transaction(lambda txn: increment_counter(txn, prefix)) == 1
    assert len(proxy.txn_ids) >= 4 and len(set(proxy.txn_ids)) == 1
    assert client.get(prefix) == b"1"


def test_refusal_after_a_lost_response_is_an_unknown_outcome(client, proxy, prefix):
    proxy.commit_faults = ["lost", "disk_full", "disk_full"]
    with pytest.raises(torpor.OutcomeUnknownError) as raised:
        proxy.client.put(prefix, "first")
    with pytest.raises(torpor.OutcomeUnknownError):
        proxy.client.resend_commit(raised.value.request)
    first_ts = client.resend_commit(raised.value.request).commit_ts
    client.put(prefix, "second")
    assert client.resend_commit(raised.value.request).commit_ts == first_ts
    assert client.get(prefix) == b"second"


@pytest.mark.parametrize(
    ("key_length", "expected_class"),
    [(4097, torpor.TooLargeError), (0, torpor.InvalidArgumentError)],
)
def test_invalid_write_is_refused_after_an_unknown_outcome(proxy, key_length, expected_class):
    proxy.commit_faults = ["outcome_unknown"]
    with pytest.raises(expected_class):
        proxy.client.put("k" * key_length, "")
    proxy.commit_faults = ["outcome_unknown", "disk_full"]
    with pytest.raises(torpor.OutcomeUnknownError) as raised:
        proxy.client.put("k" * key_length, "")
    with pytest.raises(expected_class):
        proxy.client.resend_commit(raised.value.request)


@pytest.mark.parametrize("code", ["too_large", "invalid_argument"])
def test_refusal_without_the_trailer_of_an_invalid_commit_is_not_final(client, proxy, prefix, code):
    """A limit such as the region count can refuse a resend of a transaction that has committed."""
    proxy.commit_faults = ["lost", code]
    with pytest.raises(torpor.OutcomeUnknownError):
        proxy.client.put(prefix, "first")
    assert client.get(prefix) == b"first"


def test_refusal_of_the_first_attempt_keeps_its_code(proxy, prefix):
    proxy.commit_faults = ["disk_full", "code_of_a_later_version"]
    with pytest.raises(torpor.DiskFullError):
        proxy.client.put(prefix, "")
    with pytest.raises(torpor.TorporError) as raised:
        proxy.client.put(prefix, "")
    assert raised.value.code == "code_of_a_later_version"


def test_commit_is_not_resent_while_it_waits_or_if_its_key_is_contended(proxy, prefix):
    proxy.commit_faults = ["waiting", "contended"]
    proxy.client.put(prefix, "")
    with pytest.raises(torpor.ContendedError):
        proxy.client.put(prefix, "")
    assert len(proxy.txn_ids) == 2


def test_key_is_reserved_from_a_conflict_until_it_is_only_read(client, proxy, prefix):
    def increment_after_other_write(txn):
        increment_counter(txn, prefix)
        if not proxy.txn_ids:
            client.put(prefix, "10")

    proxy.client.run_transaction(increment_after_other_write)
    proxy.client.run_transaction(increment_after_other_write)
    for _ in range(2):
        assert proxy.client.run_transaction(lambda txn: txn.get(prefix)) == b"12"
    # The rerun, the next transaction and the first reader reserve, and a commit ends each of those.
    reserved_ids = list(dict.fromkeys(proxy.reserved_ids))
    assert len(reserved_ids) == 3 and list(dict.fromkeys(proxy.txn_ids))[1:] == reserved_ids
    assert client.get(prefix) == b"12"


def test_refused_reservation_keeps_its_age_until_one_is_granted(client, proxy, prefix):
    def increment_after_other_write(txn):
        increment_counter(txn, prefix)
        if not proxy.txn_ids:
            client.put(prefix, "10")
        time.sleep(0.01)

    proxy.reservation_refusal_count = 2
    for _ in range(2):
        with pytest.raises(torpor.ContendedError):
            proxy.client.run_transaction(increment_after_other_write)
    for _ in range(2):
        proxy.client.run_transaction(increment_after_other_write)
    first_try_ms = proxy.reserved_first_try_ms
    assert first_try_ms[0] == first_try_ms[1] == first_try_ms[2] < first_try_ms[-1]
    assert client.get(prefix) == b"12"


def test_attempt_number_rises_only_after_an_unknown_outcome(proxy, prefix):
    proxy.commit_faults = ["overloaded", "lost", "overloaded"]
    proxy.client.put(prefix, "value")
    assert proxy.attempts == [1, 1, 2, 2]


def test_commit_with_an_outdated_time_starts_again(client, proxy, prefix):
    proxy.time_errors_ms = [-3_600_000]
    proxy.client.put(prefix, "value")
    assert proxy.attempts == [1, 1]
    assert client.get(prefix) == b"value"


def test_late_resend_neither_starts_again_nor_accepts_other_keys(client, proxy, prefix):
    proxy.time_errors_ms, proxy.commit_faults = [-3_600_000], ["outcome_unknown"]
    with pytest.raises(torpor.OutcomeUnknownError, match="retry window") as raised:
        proxy.client.put(prefix, "value")
    assert proxy.attempts == [1, 2]
    assert client.get(prefix) is None
    raised.value.request.mutations[0].put.key += b"other"
    with pytest.raises(torpor.InvalidArgumentError, match="record_key"):
        client.resend_commit(raised.value.request)


def test_events_after_the_last_checkpoint_are_delivered_once(client, proxy, prefix):
    commit_timestamps = [client.put(prefix, str(index)) for index in range(4)]
    feed = proxy.client.subscribe(
        [prefix], after=commit_timestamps[0], until_ts=commit_timestamps[-1]
    )
    assert [txn.commit_ts for it in feed for txn in it.transactions] == commit_timestamps[1:]
    assert proxy.feed_call_count == 2


def test_timeout_raises_and_the_feed_continues_afterwards(cluster, client, prefix, monkeypatch):
    commit_ts = client.put(prefix, "value")
    with (
        torpor.Client(cluster.stores["store-1"], timeout=0.5) as single_store_client,
        torpor.Client(cluster.stores["store-1"], timeout=TIMEOUT_S) as connected_client,
    ):
        monkeypatch.setattr("torpor._connection.TIME_SAMPLE_LIFETIME_S", TIMEOUT_S)
        connected_client.delete(b"outside/" + prefix)
        connected_client._connection.timeout = 0.5
        feed = single_store_client.subscribe([prefix], after=commit_ts - 1, until_ts=commit_ts)
        cluster.run_command("kill", "store-1")
        try:
            with pytest.raises(torpor.UnavailableError, match=cluster.stores["store-1"]):
                single_store_client.get(prefix)
            # The client has never reached a store, so it has sent no commit.
            with pytest.raises(torpor.UnavailableError):
                single_store_client.put(prefix, "value")
            with pytest.raises(torpor.OutcomeUnknownError):
                connected_client.put(prefix, "value")
            with pytest.raises(torpor.UnavailableError):
                next(feed)
        finally:
            cluster.run_command("start", "store-1")
        deadline, transactions = time.monotonic() + TIMEOUT_S, []
        while not transactions and time.monotonic() < deadline:
            with contextlib.suppress(torpor.UnavailableError):
                transactions += next(feed).transactions
        assert [txn.commit_ts for txn in transactions] == [commit_ts]


def test_reconnect_neither_fences_a_successor_nor_undoes_a_seek(cluster, client, prefix):
    names = ["replaced", "repositioned"]
    with torpor.Client(cluster.stores["store-1"], timeout=TIMEOUT_S) as single_store_client:
        for name in names:
            client.create_feed(name, [prefix])
        old_consumers = [single_store_client.consume_feed(name) for name in names]
        for consumer in old_consumers:
            next(consumer)
        cluster.run_command("kill", "store-1")
        cluster.run_command("start", "store-1")
        seek_ts = client.put(prefix, "skipped")
        client.seek_feed("repositioned", seek_ts)
        with client.consume_feed("replaced") as successor:
            next(successor)
            for consumer in old_consumers:
                with pytest.raises(torpor.FencedError):
                    next(batch for batch in consumer if batch.resolved_ts >= seek_ts)
            successor.acknowledge()
    for name in names:
        client.drop_feed(name)


def test_new_client_retries_and_reports_a_connection_limit(monkeypatch):
    refusal_count = 0

    def refuse_call(request, context):
        nonlocal refusal_count
        refusal_count += 1
        context.set_trailing_metadata([("torpor-error-code", "overloaded")])
        context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "overloaded: connection limit")

    methods = {"Check": grpc.unary_unary_rpc_method_handler(refuse_call)}
    handler = grpc.method_handlers_generic_handler("grpc.health.v1.Health", methods)
    server = grpc.server(ThreadPoolExecutor(1), [handler])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    monkeypatch.setattr("torpor._connection.Backoff.wait_for_retry", lambda _: refusal_count < 3)
    with torpor.Client(address, timeout=TIMEOUT_S) as client, pytest.raises(torpor.OverloadedError):
        client.put("key", "value")
    server.stop(None).wait()
    assert refusal_count >= 3


@pytest.mark.parametrize("operation", ["get", "put", "feed"])
def test_consecutive_hung_endpoints_cost_one_attempt(
    cluster, client, prefix, monkeypatch, operation
):
    start_ts = client.put(prefix, "")
    with contextlib.ExitStack() as cleanup:
        listeners = [
            cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(6)
        ]
        hung_addresses = [f"127.0.0.1:{it.getsockname()[1]}" for it in listeners]
        addresses = [*hung_addresses, *cluster.stores.values()]
        client = torpor.Client(addresses, timeout=TIMEOUT_S, cluster_id=cluster.id)
        connection = cleanup.enter_context(client)._connection
        connection._index = 0
        report_failure = Mock(wraps=connection.report_failure)
        monkeypatch.setattr(connection, "report_failure", report_failure)
        match operation:
            case "get":
                client.get(prefix)
            case "put":
                client.put(prefix, "")
            case "feed":
                next(cleanup.enter_context(client.subscribe([prefix], after=start_ts)))
        failed_addresses = {call.args[0].address for call in report_failure.call_args_list}
        assert failed_addresses.intersection(hung_addresses) == {hung_addresses[0]}
