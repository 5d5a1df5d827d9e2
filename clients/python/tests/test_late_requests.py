"""A store can run a gRPC call after its caller has abandoned it and succeeded at another store."""

import contextlib

import grpc
import pytest
from local_cluster import TIMEOUT_S
from torpor.v1 import torpor_pb2


@pytest.fixture
def stub(cluster):
    return cluster.create_stub()


def fetch_timestamp(stub):
    return stub.GetTimestamp(torpor_pb2.GetTimestampRequest(), timeout=TIMEOUT_S).timestamp


def test_late_seek_or_first_call_fences_nobody_and_skips_nothing(client, stub, prefix):
    client.create_feed("late", [prefix])
    commit_ts = client.put(prefix, "value")
    seek = torpor_pb2.SeekFeedRequest(
        name="late", to_ts=commit_ts, request_ts=fetch_timestamp(stub)
    )
    stub.SeekFeed(seek, timeout=TIMEOUT_S)
    client.seek_feed("late", commit_ts - 1)
    assert stub.SeekFeed(seek, timeout=TIMEOUT_S).shards[0].acknowledged_ts == commit_ts - 1
    start = torpor_pb2.FeedRequest(name="late", request_ts=fetch_timestamp(stub))
    call = stub.Feed(start, timeout=TIMEOUT_S)
    events = (event for response in call for event in response.events)
    checkpoint = next(event.resolved.checkpoint for event in events if event.HasField("resolved"))
    late_call = stub.Feed(start, timeout=TIMEOUT_S)
    next(late_call)
    late_call.cancel()
    request = torpor_pb2.AcknowledgeFeedRequest(name="late", checkpoint=checkpoint)
    stub.AcknowledgeFeed(request, timeout=TIMEOUT_S)
    call.cancel()
    client.drop_feed("late")


def test_late_drop_keeps_a_new_feed_and_late_creation_restores_no_dropped_one(client, stub, prefix):
    creation = torpor_pb2.CreateFeedRequest(
        name="recreated", prefixes=[prefix], if_not_exists=True, request_ts=fetch_timestamp(stub)
    )
    stub.CreateFeed(creation, timeout=TIMEOUT_S)
    drop = torpor_pb2.DropFeedRequest(name="recreated", request_ts=fetch_timestamp(stub))
    stub.DropFeed(drop, timeout=TIMEOUT_S)
    with contextlib.suppress(grpc.RpcError):
        stub.CreateFeed(creation, timeout=TIMEOUT_S)
    assert "recreated" not in [feed.name for feed in client.list_feeds()]
    client.create_feed("recreated", [prefix])
    stub.DropFeed(drop, timeout=TIMEOUT_S)
    assert "recreated" in [feed.name for feed in client.list_feeds()]
    client.drop_feed("recreated")


def test_future_request_ts_is_refused(stub):
    request = torpor_pb2.CreateFeedRequest(name="future", from_ts=1, request_ts=1 << 63)
    with pytest.raises(grpc.RpcError, match=r"request_ts \d+ is in the future"):
        stub.CreateFeed(request, timeout=TIMEOUT_S)


def test_slow_seek_is_refused_after_a_new_consumer_and_its_acknowledgement(client, stub, prefix):
    start_ts = client.create_feed("slow-seek", [prefix]).created_ts
    seek = torpor_pb2.SeekFeedRequest(name="slow-seek", to_ts=start_ts)
    with client.consume_feed("slow-seek") as consumer:
        next(batch for batch in consumer if batch.resolved_ts > start_ts)
        with client.consume_feed("slow-seek") as successor:
            for act_as_consumer in (successor.__next__, successor.acknowledge):
                seek.request_ts = fetch_timestamp(stub)
                act_as_consumer()
                with pytest.raises(grpc.RpcError, match="conflict"):
                    stub.SeekFeed(seek, timeout=TIMEOUT_S)
    assert client.seek_feed("slow-seek", start_ts).shards[0].acknowledged_ts == start_ts
    client.drop_feed("slow-seek")


def test_feed_is_created_at_a_checkpoint(client, prefix):
    with client.subscribe([prefix]) as feed:
        batch = next(feed)
    created = client.create_feed("continued", [prefix], after=batch.checkpoint)
    assert created.shards[0].acknowledged_ts == batch.resolved_ts
    client.drop_feed("continued")
