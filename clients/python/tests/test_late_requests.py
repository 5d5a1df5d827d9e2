"""A store can run a request after the client has abandoned it and succeeded at another store."""

import contextlib
import copy
import time
from unittest import mock

import grpc
import pytest
import torpor
from local_cluster import TIMEOUT_S


@pytest.fixture
def client(cluster):
    with torpor.Client(cluster.stores["store-1"], timeout=TIMEOUT_S) as client:
        yield client


def record_call(client, method_name):
    """Returns a function that sends a copy of the client's next request of `method_name`."""
    stub, requests = client._connection.get_endpoint().stub, []
    method = getattr(stub, method_name)

    def record_request(request, **options):
        requests.append(copy.deepcopy(request))
        return method(request, **options)

    setattr(stub, method_name, record_request)
    return lambda: method(requests[0], timeout=TIMEOUT_S)


def test_late_seek_or_first_call_fences_nobody_and_skips_nothing(client, prefix):
    client.create_feed("late", [prefix])
    commit_ts = client.put(prefix, "value")
    repeat_seek, repeat_first_call = record_call(client, "SeekFeed"), record_call(client, "Feed")
    client.seek_feed("late", commit_ts)
    client.seek_feed("late", commit_ts - 1)
    assert repeat_seek().shards[0].acknowledged_ts == commit_ts - 1
    with client.consume_feed("late") as consumer:
        next(consumer)
        late_call = repeat_first_call()
        next(late_call)
        late_call.cancel()
        consumer.acknowledge()
    client.drop_feed("late")


def test_late_drop_keeps_a_new_feed_and_late_creation_restores_no_dropped_one(client, prefix):
    repeat_create, repeat_drop = record_call(client, "CreateFeed"), record_call(client, "DropFeed")
    client.create_feed("recreated", [prefix])
    client.drop_feed("recreated")
    with contextlib.suppress(grpc.RpcError):
        repeat_create()
    assert "recreated" not in [feed.name for feed in client.list_feeds()]
    client.create_feed("recreated", [prefix])
    repeat_drop()
    assert "recreated" in [feed.name for feed in client.list_feeds()]
    client.drop_feed("recreated")


def test_future_request_ts_is_refused(client):
    request = torpor.v1.torpor_pb2.CreateFeedRequest(name="future", from_ts=1, request_ts=1 << 63)
    with pytest.raises(grpc.RpcError, match=r"request_ts \d+ is in the future"):
        client._connection.get_endpoint().stub.CreateFeed(request, timeout=TIMEOUT_S)


def test_slow_seek_is_refused_after_a_new_consumer_and_repeated(client, prefix):
    start_ts = client.create_feed("slow-seek", [prefix]).created_ts
    stub, request_timestamps = client._connection.get_endpoint().stub, set()
    send_seek, consumers = stub.SeekFeed, []

    def delay_first_seek(request, **options):
        if not request_timestamps:
            with client.consume_feed("slow-seek") as successor:
                next(successor)
            consumers.append(successor)
        else:
            consumers[0].acknowledge()
        request_timestamps.add(request.request_ts)
        return send_seek(request, **options)

    stub.SeekFeed = delay_first_seek
    with client.consume_feed("slow-seek") as consumer:
        next(batch for batch in consumer if batch.resolved_ts > start_ts)
        assert client.seek_feed("slow-seek", start_ts).shards[0].acknowledged_ts == start_ts
    # The new consumer and its acknowledgement each refuse one try.
    assert len(request_timestamps) == 3
    client.drop_feed("slow-seek")


def test_feed_is_created_at_a_checkpoint(client, prefix):
    with client.subscribe([prefix]) as feed:
        batch = next(feed)
    created = client.create_feed("continued", [prefix], after=batch.checkpoint)
    assert created.shards[0].acknowledged_ts == batch.resolved_ts
    client.drop_feed("continued")


def test_feed_gets_a_new_timeout_after_a_call_that_was_served_without_an_event(client, prefix):
    stub = client._connection.get_endpoint().stub
    send_feed, durations_s = stub.Feed, [2.5, 0]

    class StalledCall(mock.Mock):
        def __iter__(self):
            time.sleep(durations_s.pop())
            return iter([])

    for endpoint in client._connection._endpoints:
        endpoint.stub.Feed = lambda request: StalledCall() if durations_s else send_feed(request)
    client._connection.timeout = 2
    with client.subscribe([prefix]) as feed:
        assert next(feed).resolved_ts
