"""Writes that `close` or a signal handler ends after the store has committed them."""

import pytest
import torpor
from local_cluster import TIMEOUT_S


@pytest.fixture
def writer(cluster):
    with torpor.Client(cluster.stores["store-1"], timeout=TIMEOUT_S) as writer:
        yield writer


def interrupt_commits(client, interrupt):
    """Calls `interrupt` between each commit and its resend."""
    stub = client._connection.get_endpoint().stub
    send_commit = stub.Commit

    def commit_and_interrupt(request, **options):
        send_commit(request, **options)
        interrupt()
        return send_commit(request, **options)

    stub.Commit = commit_and_interrupt


def test_write_that_close_interrupts_has_an_unknown_outcome(client, writer, prefix):
    interrupt_commits(writer, writer.close)
    with pytest.raises(torpor.OutcomeUnknownError) as raised:
        writer.run_transaction(lambda txn: txn.put(prefix, "1"))
    with pytest.raises(torpor.OutcomeUnknownError):
        writer.resend_commit(raised.value.request)
    with pytest.raises(ValueError, match="closed"):
        writer.put(prefix, "never sent")
    [row] = client.get_many([prefix])
    assert client.resend_commit(raised.value.request).commit_ts == row.commit_ts


@pytest.mark.parametrize("error_class", [TimeoutError, KeyboardInterrupt, SystemExit])
def test_write_that_a_signal_handler_interrupts_has_an_unknown_outcome(
    client, writer, prefix, error_class
):
    def raise_error():
        raise error_class

    interrupt_commits(writer, raise_error)
    is_exit = error_class is not TimeoutError
    with pytest.raises(error_class if is_exit else torpor.OutcomeUnknownError) as raised:
        writer.put(prefix, "1")
    error = raised.value.__cause__ if is_exit else raised.value
    [row] = client.get_many([prefix])
    assert client.resend_commit(error.request).commit_ts == row.commit_ts
