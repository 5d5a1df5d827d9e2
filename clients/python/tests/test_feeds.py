"""Plain and named feeds against a healthy cluster."""

import sys
import threading
import time

import pytest
import torpor
from torpor import Change, Row


def collect_commit_timestamps(feed):
    return [txn.commit_ts for batch in feed for txn in batch.transactions]


def read_until(feed, commit_ts):
    """Returns the batches up to the first one that resolves `commit_ts`."""
    batches = [next(feed)]
    while (batches[-1].resolved_ts or 0) < commit_ts:
        batches.append(next(feed))
    return batches


def test_feed_starts_during_subscribe_and_resumes_from_a_checkpoint(client, prefix):
    initial_ts = client.put(prefix, "initial")
    options = {"initial_scan": True, "old_values": True, "skip_origins": ["replay"]}
    with client.subscribe([prefix], **options) as feed:
        client.put(prefix + b"skipped", "", origin="replay")
        commit_ts = client.commit({prefix: None, prefix + b"a": ""}, origin="app").commit_ts
        batches = read_until(feed, commit_ts)
    assert [row for batch in batches for row in batch.rows] == [Row(prefix, b"initial", initial_ts)]
    [txn] = [txn for batch in batches for txn in batch.transactions]
    assert txn.changes == [Change(prefix, None, b"initial"), Change(prefix + b"a", b"", None)]
    assert (txn.commit_ts, txn.origin) == (commit_ts, b"app")

    last_ts = client.put(prefix, "last")
    feed = client.subscribe([prefix], after=batches[-1].checkpoint, until_ts=last_ts)
    assert collect_commit_timestamps(feed) == [last_ts]


def test_close_from_another_thread_ends_the_iteration(client, prefix):
    feed = client.subscribe(ranges=[(prefix, prefix + b"z")])
    next(feed)
    threading.Timer(0.1, feed.close).start()
    assert collect_commit_timestamps(feed) == []


def test_named_feed_resumes_at_the_acknowledged_checkpoint(client, prefix):
    for _ in range(2):
        client.create_feed("orders", [prefix], retain=600)
    first_ts = client.put(prefix, "acknowledged")
    with client.consume_feed("orders") as first_consumer:
        read_until(first_consumer, first_ts)
        first_consumer.acknowledge()
        second_ts = client.put(prefix, "only received")
        read_until(first_consumer, second_ts)

        second_consumer = client.consume_feed("orders", until_ts=second_ts)
        assert collect_commit_timestamps(second_consumer) == [second_ts]
        with pytest.raises(torpor.FencedError):
            first_consumer.acknowledge()
        with pytest.raises(torpor.FencedError):
            list(first_consumer)

    client.seek_feed("orders", first_ts - 1)
    third_consumer = client.consume_feed("orders", shard=0, until_ts=second_ts)
    assert collect_commit_timestamps(third_consumer) == [first_ts, second_ts]
    assert "orders" in [feed.name for feed in client.list_feeds()]
    client.drop_feed("orders")
    assert "orders" not in [feed.name for feed in client.list_feeds()]


def test_transaction_above_the_message_limit_arrives_whole(client, prefix):
    values = {prefix + b"%d" % index: b"%d" % index * 500_000 for index in range(10, 80)}
    for key, value in values.items():
        client.put(key, value)
    commit_ts = client.commit(dict.fromkeys(values)).commit_ts
    feed = client.subscribe([prefix], after=commit_ts - 1, until_ts=commit_ts, old_values=True)
    [txn] = [txn for batch in feed for txn in batch.transactions]
    assert [it.key for it in txn.changes if it.old_value == values[it.key]] == list(values)


def test_shards_need_a_mode_and_sharding_by_key_keeps_a_key_in_one_shard(client, prefix):
    with pytest.raises(torpor.InvalidArgumentError, match="shard_by"):
        client.create_feed("mirror", [prefix + b"row"], shard_count=2)
    client.create_feed("mirror", [prefix + b"row"], shard_count=2, shard_by="key")
    writes = ({prefix + b"request/%d" % index: "", prefix + b"row": ""} for index in range(8))
    timestamps = [client.commit(it).commit_ts for it in writes]
    feeds = [client.consume_feed("mirror", shard=it, until_ts=timestamps[-1]) for it in range(2)]
    assert sorted(map(collect_commit_timestamps, feeds)) == [[], timestamps]
    client.drop_feed("mirror")


def test_feed_continues_a_scan_from_its_checkpoint(client, prefix):
    keys = [prefix + suffix for suffix in (b"a", b"b", b"c")]
    client.commit(dict.fromkeys(keys, "old"))
    pages = client.scan_with_checkpoints(prefix, page_size=2)
    first_page = next(pages)
    commit_ts = client.put(keys[2], "new")
    [last_page] = pages
    assert [row.value for row in first_page.rows + last_page.rows] == [b"old"] * 3
    with client.subscribe([prefix], after=last_page.checkpoint, until_ts=commit_ts) as feed:
        assert collect_commit_timestamps(feed) == [commit_ts]


@pytest.mark.parametrize("timeout", [sys.maxsize, sys.float_info.max])
def test_feed_works_with_the_largest_timeouts(cluster, prefix, timeout):
    with cluster.create_client(timeout=timeout) as client, client.subscribe([prefix]) as feed:
        commit_ts = client.put(prefix, "value")
        assert collect_commit_timestamps(read_until(feed, commit_ts)) == [commit_ts]


@pytest.mark.parametrize("backlog_mib", [1, 70])
def test_fenced_consumer_gets_none_of_its_backlog(client, prefix, backlog_mib):
    """The client buffers up to 64 MiB, and then polls no store."""
    name = prefix.decode().rstrip("/")
    client.create_feed(name, [prefix])
    with client.consume_feed(name) as feed, client.consume_feed(name) as successor:
        next(feed)
        for _ in range(backlog_mib):
            client.put(prefix, bytes(1 << 20))
        time.sleep(1)
        next(successor)
        # The documented bound.
        time.sleep(5)
        with pytest.raises(torpor.FencedError):
            next(feed)
    client.drop_feed(name)


def test_consumer_of_a_dropped_feed_gets_none_of_its_backlog(client, prefix):
    name = prefix.decode().rstrip("/")
    client.create_feed(name, [prefix])
    with client.consume_feed(name) as feed:
        next(feed)
        client.put(prefix, "value")
        time.sleep(1)
        client.drop_feed(name)
        time.sleep(5)
        with pytest.raises(torpor.InvalidArgumentError):
            next(feed)
