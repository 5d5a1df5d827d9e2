"""Atomic adds against a healthy cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import torpor
from torpor import Add, AddResult, FailedAdd


def test_concurrent_adds_return_distinct_results_up_to_the_bound(client, prefix):
    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(lambda _: client.add(prefix, 1, max=30), range(40)))
    assert sorted(result.value for result in results if result) == list(range(1, 31))
    assert [result for result in results if not result] == [AddResult(False, 0, 30)] * 10
    assert client.get(prefix) == b"30"


def test_failed_add_writes_nothing(client, prefix):
    counter, other = prefix + b"counter", prefix + b"other"
    result = client.commit({counter: Add(-1, min=0), other: "value"})
    assert not result
    assert result.failed_add == FailedAdd(counter, 0)
    for value in ("text", str(2**63 - 1)):
        client.put(counter, value)
        with pytest.raises(torpor.InvalidArgumentError, match="counter"):
            client.commit({counter: Add(1), other: "value"})
    assert client.get(other) is None


def test_transaction_reads_its_own_adds(client, prefix):
    stored, written = prefix + b"stored", prefix + b"written"
    client.put(stored, "10")

    def add_twice(transaction):
        transaction.add(stored, -4, min=0)
        transaction.add(stored, 1)
        transaction.put(written, "5")
        transaction.add(written, 2)
        return transaction.get(stored), transaction.scan(prefix)

    assert client.run_transaction(add_twice) == (b"7", [(stored, b"7"), (written, b"7")])

    def pass_bound(transaction):
        transaction.add(stored, -8, min=0)
        transaction.add(stored, 8)

    with pytest.raises(torpor.OutOfBoundsError):
        client.run_transaction(pass_bound)
    assert client.get(stored) == b"7"


def test_refused_add_fails_the_commit_although_the_body_has_caught_it(client, prefix):
    def add_to_text(transaction):
        transaction.put(prefix, "text")
        transaction.add(prefix, 1)
        with pytest.raises(torpor.InvalidArgumentError):
            transaction.get(prefix)

    with pytest.raises(torpor.InvalidArgumentError):
        client.run_transaction(add_to_text)
    assert client.get(prefix) is None


@pytest.mark.parametrize("value", [None, b"0"])
def test_bound_of_an_add_holds_although_a_later_write_replaces_the_add(client, prefix, value):
    balance, payout = prefix + b"balance", prefix + b"payout"
    client.put(balance, "100")

    def close_account(txn, amount):
        txn.add(balance, -amount, min=0)
        txn.put(payout, str(amount))
        txn.delete(balance) if value is None else txn.put(balance, value)

    with pytest.raises(torpor.OutOfBoundsError):
        client.run_transaction(lambda txn: close_account(txn, 101))
    assert (client.get(balance), client.get(payout)) == (b"100", None)
    client.run_transaction(lambda txn: close_account(txn, 100))
    assert (client.get(balance), client.get(payout)) == (value, b"100")


def test_replaced_add_is_checked_again_after_a_concurrent_write(client, prefix):
    client.put(prefix, "100")

    def close_account(txn):
        txn.get(prefix + b"other")
        if client.get(prefix) == b"100":
            client.put(prefix, "99")
        txn.add(prefix, -100, min=0)
        txn.delete(prefix)

    with pytest.raises(torpor.OutOfBoundsError):
        client.run_transaction(close_account)
    assert client.get(prefix) == b"99"


def test_adds_that_no_value_satisfies_are_out_of_bounds_and_not_malformed(client, prefix):
    client.put(prefix, "10")
    with pytest.raises(torpor.OutOfBoundsError):
        client.run_transaction(lambda txn: [txn.add(prefix, -6, min=0, max=10) for _ in range(3)])
    with pytest.raises(torpor.InvalidArgumentError):
        client.run_transaction(lambda txn: [txn.add(prefix, 1, min=1, max=0) for _ in range(2)])
    assert client.get(prefix) == b"10"
