"""Calls that `close` or a signal ends while they wait for paused stores."""

import contextlib
import itertools
import pickle
import signal
import sys
import threading
from pathlib import Path

import pytest
import torpor

INTERRUPTION_DELAY_S = 0.5


@pytest.fixture
def writer(cluster, prefix):
    with cluster.create_client() as writer:
        writer.delete(prefix)
        yield writer


@contextlib.contextmanager
def raise_from_signal_handler(error_class):
    def raise_error(*_):
        raise error_class

    previous_handler = signal.signal(signal.SIGALRM, raise_error)
    signal.setitimer(signal.ITIMER_REAL, INTERRUPTION_DELAY_S)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)


def test_write_that_close_interrupts_has_an_unknown_outcome(cluster, client, writer, prefix):
    """The timer's thread runs only if the write has released the GIL."""
    with cluster.fail_stores():
        threading.Timer(INTERRUPTION_DELAY_S, writer.close).start()
        with pytest.raises(torpor.OutcomeUnknownError) as raised:
            writer.run_transaction(lambda txn: txn.add(prefix, 1))
    with pytest.raises(torpor.OutcomeUnknownError):
        writer.resend_commit(raised.value.request)
    with pytest.raises(ValueError, match="closed"):
        writer.put(prefix, "never sent")
    commit_ts = client.resend_commit(raised.value.request).commit_ts
    assert client.get_many([prefix]) == [torpor.Row(prefix, b"1", commit_ts)]


@pytest.mark.parametrize("error_class", [TimeoutError, KeyboardInterrupt, SystemExit])
def test_write_that_a_signal_handler_interrupts_has_an_unknown_outcome(
    cluster, client, writer, prefix, error_class
):
    is_exit = error_class is not TimeoutError
    with (
        cluster.fail_stores(),
        pytest.raises(error_class if is_exit else torpor.OutcomeUnknownError) as raised,
        raise_from_signal_handler(error_class),
    ):
        writer.add(prefix, 1)
    error = raised.value.__cause__ if is_exit else raised.value
    commit_ts = client.resend_commit(error.request).commit_ts
    assert client.get_many([prefix]) == [torpor.Row(prefix, b"1", commit_ts)]


def test_interrupted_reads_raise_the_interruption_and_the_feed_continues(cluster, writer, prefix):
    with writer.subscribe([prefix]) as feed:
        with cluster.fail_stores():
            for read in (lambda: writer.get(prefix), lambda: list(feed)):
                with (
                    pytest.raises(KeyboardInterrupt) as raised,
                    raise_from_signal_handler(KeyboardInterrupt),
                ):
                    read()
                assert raised.value.__cause__ is None
        commit_ts = writer.put(prefix, "value")
        assert next(txn for batch in feed for txn in batch.transactions).commit_ts == commit_ts


def test_interruption_during_the_creation_of_a_batch_loses_nothing(client, prefix, monkeypatch):
    commit_ts = client.put(prefix, "value")
    initialize_batch = torpor.FeedBatch.__init__

    def interrupt_once(*arguments):
        monkeypatch.setattr(torpor.FeedBatch, "__init__", initialize_batch)
        raise KeyboardInterrupt

    monkeypatch.setattr(torpor.FeedBatch, "__init__", interrupt_once)
    feed = client.subscribe([prefix], after=commit_ts - 1, until_ts=commit_ts)
    with pytest.raises(KeyboardInterrupt):
        next(feed)
    assert [txn.commit_ts for batch in feed for txn in batch.transactions] == [commit_ts]


@contextlib.contextmanager
def raise_at_signal_check(check_index):
    """Python runs a signal handler at the start of a function, and after a call of a C function."""
    package_directory, counter = str(Path(torpor.__file__).parent), itertools.count()

    def handle_event(frame, event, _):
        is_in_client = frame.f_code.co_filename.startswith(package_directory)
        if is_in_client and event in ("call", "c_return") and next(counter) == check_index:
            raise TimeoutError

    sys.setprofile(handle_event)
    try:
        yield
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize(
    "write",
    [
        lambda client, key: client.add(key, 1),
        lambda client, key: client.commit({key: torpor.Add(1)}),
        lambda client, key: client.run_transaction(lambda txn: txn.add(key, 1)),
    ],
    ids=["add", "commit", "run_transaction"],
)
def test_write_that_raises_a_plain_interruption_at_any_step_has_not_committed(
    client, prefix, write
):
    unknown_count = 0
    for check_index in itertools.count():
        key = prefix + str(check_index).encode()
        try:
            with raise_at_signal_check(check_index):
                write(client, key)
        except TimeoutError:
            assert client.get(key) is None, check_index
        except torpor.OutcomeUnknownError as error:
            unknown_count += 1
            assert client.resend_commit(error.request)
            assert client.get(key) == b"1"
        else:
            break
    assert unknown_count > 0


def read_with_interruptions(iterator):
    """Interrupts the read of each item at each step in turn, until one read completes."""
    for check_index in itertools.count():
        with contextlib.suppress(TimeoutError), raise_at_signal_check(check_index):
            return next(iterator)


def test_interruption_at_any_step_loses_no_batch_and_no_event(client, prefix):
    with client.subscribe([prefix]) as feed, client.watch([prefix]) as watch:
        while next(watch).kind != "synced":
            pass
        expected = [client.put(prefix, str(index)) for index in range(20)]
        actual = []
        while (batch := read_with_interruptions(feed)).resolved_ts < expected[-1]:
            actual += batch.transactions
        assert [txn.commit_ts for txn in actual + list(batch.transactions)] == expected
        actual = []
        while actual[-1:] != expected[-1:]:
            event = read_with_interruptions(watch)
            actual += [event.transaction.commit_ts] if event.transaction else []
        assert actual == expected


def discard_next_item(iterator):
    def raise_at_return(frame, event, function):
        if event == "c_return" and function is next:
            raise TimeoutError

    sys.setprofile(raise_at_return)
    try:
        with pytest.raises(TimeoutError):
            next(iterator)
    finally:
        sys.setprofile(None)


def test_interruption_at_the_return_of_the_builtin_next_loses_no_event(client, prefix):
    client.put(prefix, "value")
    with client.watch([prefix]) as watch:
        discard_next_item(watch)
        discard_next_item(watch)
        assert next(watch).kind == "started"
        # The application itself skips the row, and then raises with the next event.
        next(watch)
        with pytest.raises(AttributeError):
            _ = next(watch).absent
        client.put(prefix, "later")
        event = next(it for it in watch if it.kind != "stalled")
        assert event.kind == "txn" and pickle.loads(pickle.dumps(event)) == event


def test_batch_that_the_builtin_next_discards_is_not_acknowledged(client, prefix):
    name = prefix.hex()[:32]
    start_ts = client.create_feed(name, [prefix]).created_ts
    commit_ts = client.put(prefix, "value")
    with client.consume_feed(name) as feed:
        actual = []
        while not actual:
            discard_next_item(feed)
            feed.acknowledge()
            state = next(it for it in client.list_feeds() if it.name == name)
            assert start_ts <= state.shards[0].acknowledged_ts < commit_ts
            batch = next(feed)
            actual += [txn.commit_ts for txn in batch.transactions]
        assert actual == [commit_ts] and pickle.loads(pickle.dumps(batch)) == batch
    client.drop_feed(name)


def test_frequent_signals_at_the_builtin_next_lose_no_row(client, prefix):
    keys = [prefix + b"%05d" % index for index in range(20_000)]
    for index in range(0, len(keys), 1000):
        client.commit(dict.fromkeys(keys[index : index + 1000], ""))

    def raise_error(*_):
        nonlocal is_armed, interruption_count
        if is_armed:
            is_armed, interruption_count = False, interruption_count + 1
            raise TimeoutError

    is_armed, interruption_count, actual = False, 0, []
    previous_handler = signal.signal(signal.SIGALRM, raise_error)
    with client.watch([prefix]) as watch:
        signal.setitimer(signal.ITIMER_REAL, 0.0001, 0.0001)
        try:
            while True:
                try:
                    is_armed = True
                    event = next(watch)
                    is_armed = False
                except TimeoutError:
                    continue
                if event.kind == "synced":
                    break
                actual = [] if event.kind == "started" else actual
                actual += [event.row.key] if event.row else []
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.signal(signal.SIGALRM, previous_handler)
    assert actual == keys and interruption_count > 0
