"""Reads, writes and transactions against a healthy cluster."""

import contextlib
import functools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import torpor
from local_cluster import TIMEOUT_S
from torpor import Condition, FailedCondition, Row


def test_reads_return_current_and_past_values(client, prefix):
    key = prefix + b"\xff\0"
    first_ts = client.put(key, "é")
    second_ts = client.put(key, b"")
    assert client.get(key) == b""
    assert client.get(key, at_ts=first_ts) == "é".encode()
    assert client.get(key, max_staleness=5) in (None, "é".encode(), b"")
    assert client.get_many([prefix, key]) == [None, Row(key, b"", second_ts)]
    assert client.get_many([]) == []
    assert client.delete(key) > second_ts
    assert client.get(key) is None


@pytest.mark.parametrize("zone", ["zone-a", "zone-b", "zone-c"])
def test_reads_are_served_in_the_zone_of_the_client(cluster, prefix, zone):
    """On a loaded machine a slow replica loses reads, so this waits for a round that it serves."""
    deadline = time.monotonic() + TIMEOUT_S
    with torpor.Client(cluster.stores.values(), zone=zone, timeout=TIMEOUT_S) as client:
        while True:
            old_count = cluster.count_reads()[zone]
            assert all(client.get(prefix) is None for _ in range(100))
            if cluster.count_reads()[zone] - old_count >= 100:
                break
            assert time.monotonic() < deadline


def test_response_can_exceed_the_default_message_size(client, prefix):
    writes = {prefix + bytes([index]): random.randbytes(1 << 20) for index in range(6)}
    assert client.commit(writes)
    assert {row.key: row.value for row in client.get_many(writes)} == writes


def test_failed_condition_reports_the_actual_value(client, prefix):
    key = prefix + b"key"
    commit_ts = client.commit({key: "1"}, conditions=[Condition.expect_absent(key)]).commit_ts
    conditions = [Condition.expect_absent(prefix), Condition.expect_value(key, "")]
    result = client.commit({key: "2"}, conditions=conditions)
    assert not result
    assert result.failed_condition == FailedCondition(1, b"1", commit_ts)
    assert client.commit({key: None}, conditions=[Condition.expect_commit_ts(key, commit_ts)])
    result = client.commit({key: "3"}, conditions=[Condition.expect_value(key, "1")])
    assert result.failed_condition == FailedCondition(0, None, 0)


def test_scan_pages_are_one_snapshot(client):
    keys = [b"bench/%010d/scan" % index for index in range(100)]
    client.commit(dict.fromkeys(keys, "old"))
    rows = client.scan("bench/", page_size=7)
    first_row = next(rows)
    client.commit(dict.fromkeys(keys, "new"))
    assert [row[:2] for row in [first_row, *rows]] == [(key, b"old") for key in keys]
    rows = client.scan(start=keys[10], end=keys[50], reverse=True, limit=20, page_size=7)
    assert [row.key for row in rows] == keys[49:29:-1]
    assert list(client.scan("bench/", limit=0)) == []


def test_refusals_have_stable_classes(client, prefix):
    for value_size in ((1 << 20) + 1, 70 << 20):
        with pytest.raises(torpor.TooLargeError) as raised:
            client.put(prefix, bytes(value_size))
        assert raised.value.code == "too_large"
    with pytest.raises(torpor.InvalidArgumentError):
        client.get("")
    with pytest.raises(torpor.InvalidArgumentError):
        next(client.subscribe(after="not a checkpoint"))


def test_wrong_arguments_are_refused_locally(client, prefix):
    with pytest.raises(TypeError, match="NoneType"):
        client.put(prefix, None)
    with pytest.raises(TypeError, match="prefixes"):
        client.subscribe("account/")
    with pytest.raises(ValueError, match="max_staleness"):
        client.get(prefix, at_ts=1, max_staleness=1)
    with pytest.raises(ValueError, match="endpoints"):
        torpor.Client(" ")
    with pytest.raises(ValueError, match="body has returned"):
        client.run_transaction(lambda txn: txn).put(prefix, "lost")


@pytest.mark.parametrize("method_name", ["get", "scan"])
def test_conflict_reruns_the_body(client, prefix, method_name):
    results = []

    def write_after_read(txn):
        results.append(getattr(txn, method_name)(prefix))
        if len(results) == 1:
            client.put(prefix, "concurrent")
            assert not getattr(txn, method_name)(prefix), "the snapshot has moved"
        txn.put(b"result/" + prefix, str(len(results)))
        return len(results)

    assert client.run_transaction(write_after_read) == 2
    assert not results[0] and results[1]
    assert client.get(b"result/" + prefix) == b"2"


def test_exception_in_the_body_writes_nothing(client, prefix):
    def raise_after_write(txn):
        txn.put(prefix, "value")
        raise KeyError

    with pytest.raises(KeyError):
        client.run_transaction(raise_after_write)
    assert client.get(prefix) is None


async def write_in_coroutine(key, txn):
    txn.put(key, "deferred")


def write_in_generator(key, txn):
    yield txn.put(key, "deferred")


async def write_in_async_generator(key, txn):
    yield txn.put(key, "deferred")


def write_in_thread(key, txn):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(txn.put, key, "deferred")


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "write_later",
    [
        write_in_coroutine,
        write_in_generator,
        write_in_async_generator,
        write_in_thread,
        contextlib.contextmanager(write_in_generator),
        contextlib.asynccontextmanager(write_in_async_generator),
        lambda key, txn: write_in_generator(key, SimpleNamespace(put=txn.put)),
        lambda key, txn: (txn.put(it, "deferred") for it in [key]),
        lambda key, txn: map(txn.put, [key], ["deferred"]),
        lambda key, txn: [write_in_coroutine(key, txn)],
        lambda key, txn: {"steps": (SimpleNamespace(rows=write_in_generator(key, txn)),)},
        lambda key, txn: lambda: txn.put(key, "deferred"),
        lambda key, txn: [txn.put],
    ],
)
def test_body_that_defers_its_work_is_refused(client, prefix, write_later):
    def write_now_and_later(txn):
        txn.put(prefix + b"immediate", "value")
        return write_later(prefix, txn)

    for body in (functools.partial(write_later, prefix), write_now_and_later):
        with pytest.raises(TypeError, match="nothing was written"):
            client.run_transaction(body)
    assert list(client.scan(prefix)) == []


def test_body_can_return_an_iterator_over_completed_reads(client, prefix):
    def write_and_list_keys(txn):
        txn.put(prefix, "value")
        return (key for key, _ in txn.scan(prefix))

    assert list(client.run_transaction(write_and_list_keys)) == [prefix]
    assert client.get(prefix) == b"value"


def test_body_can_return_an_object_that_keeps_the_transaction(client, prefix):
    def write_and_wrap(txn):
        txn.put(prefix, "value")
        return SimpleNamespace(txn=txn, format_value=bytes.decode)

    assert client.run_transaction(write_and_wrap).format_value(client.get(prefix)) == "value"


@pytest.mark.parametrize("ending", ["commit", "conflict", "exception"])
def test_finished_transaction_refuses_every_method(client, prefix, ending):
    transactions = []

    def save_transaction(txn):
        transactions.append(txn)
        txn.put(prefix, txn.get(prefix) or "value")
        if ending == "exception":
            raise KeyError
        if ending == "conflict" and len(transactions) == 1:
            client.put(prefix, "concurrent")

    with contextlib.suppress(KeyError):
        client.run_transaction(save_transaction)
    txn = transactions[0]
    for method, *arguments in [
        (txn.get, prefix),
        (txn.get_many, [prefix]),
        (txn.scan, prefix),
        (txn.put, prefix, "lost"),
        (txn.delete, prefix),
    ]:
        with pytest.raises(ValueError, match="body has returned or raised"):
            method(*arguments)


@pytest.mark.parametrize(
    ("reverse", "limit", "deleted", "concurrent", "has_conflict"),
    [
        (False, 1, None, b"1", True),
        (False, 1, None, b"2", True),
        (False, 1, None, b"2\0", False),
        (False, 1, b"2", b"4", True),
        (False, 1, b"2", b"5", False),
        (False, 1, b"6", b"4", False),
        (False, 3, None, b"7", False),
        (False, 4, None, b"7", True),
        (True, 1, None, b"7", True),
        (True, 1, None, b"6", True),
        (True, 1, None, b"5\xff", False),
        (True, 1, b"6", b"4", True),
        (True, 1, b"6", b"3", False),
        (True, 4, None, b"1", True),
    ],
)
def test_limited_scan_conflicts_only_up_to_its_last_row(
    client, prefix, reverse, limit, deleted, concurrent, has_conflict
):
    client.commit({prefix + suffix: "stored" for suffix in (b"2", b"4", b"6")})
    results = []

    def write_after_scan(txn):
        if deleted:
            txn.delete(prefix + deleted)
        results.append(txn.scan(prefix, reverse=reverse, limit=limit))
        if len(results) == 1:
            client.put(prefix + concurrent, "concurrent")
        txn.put(b"result/" + prefix, "value")

    client.run_transaction(write_after_scan)
    assert len(results) == 1 + has_conflict


def test_transaction_reads_match_a_dictionary(client, prefix):
    rng = random.Random(1)
    suffixes = [b"", b"\0", b"a", b"a\xff", b"a\xff\xff", b"b", b"c", b"\xff", b"\xff\xff"]
    keys = [prefix + suffix for suffix in suffixes]
    client.commit(dict.fromkeys(keys, "stored"))

    def compare_reads(txn):
        expected = dict.fromkeys(keys, b"stored")
        for key in rng.sample(keys, 5):
            if rng.random() < 0.7:
                txn.delete(key)
                del expected[key]
            else:
                txn.put(key + b"+", "buffered")
                expected[key + b"+"] = b"buffered"
            assert txn.get_many(keys) == [expected.get(key) for key in keys]
            scan_prefix, start = rng.choice(keys[:1] * 9 + keys), rng.choice(keys[:4])
            reverse, limit = rng.random() < 0.5, rng.choice([None, 0, 1, 3])
            rows = [it for it in expected.items() if it[0].startswith(scan_prefix)]
            rows = sorted((it for it in rows if it[0] >= start), reverse=reverse)[:limit]
            assert txn.scan(scan_prefix, start=start, reverse=reverse, limit=limit) == rows
        raise InterruptedError

    for _ in range(20):
        with pytest.raises(InterruptedError):
            client.run_transaction(compare_reads)


def test_concurrent_increments_are_serialized(client, prefix):
    def increment_counter(txn):
        count = int(txn.get(prefix) or 0) + 1
        txn.put(prefix, str(count))
        return count

    with ThreadPoolExecutor(4) as pool:
        counts = pool.map(client.run_transaction, [increment_counter] * 40)
        assert sorted(counts) == list(range(1, 41))


def test_scan_of_a_transaction_refuses_swapped_bounds(client, prefix):
    with pytest.raises(torpor.InvalidArgumentError, match="start is above end"):
        client.run_transaction(lambda txn: txn.scan(start=prefix + b"9", end=prefix + b"0"))
