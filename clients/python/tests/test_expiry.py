"""Keys with a TTL, against a healthy cluster."""

import pytest
from torpor import Put


def test_add_keeps_a_deadline_and_put_removes_it(client, prefix):
    commit_ts = client.commit({prefix: Put("1", ttl=3600)}).commit_ts
    client.add(prefix, 1)
    (row,) = client.scan(prefix)
    _, value, _ = row
    assert (value, row.expires_at_ms) == (b"2", (commit_ts >> 18) + 3_600_000)
    client.put(prefix, "3")
    assert client.get_many([prefix])[0].expires_at_ms is None
    with pytest.raises(ValueError, match="ttl is 0"):
        client.put(prefix, "4", ttl=0)


def test_feed_delivers_the_deadline_and_then_the_expiry(client, prefix):
    start_ts = client.put(prefix, "permanent")
    client.run_transaction(lambda transaction: transaction.put(prefix, "brief", ttl=0.05))
    transactions = []
    with client.subscribe([prefix], after=start_ts) as feed:
        for batch in feed:
            transactions += batch.transactions
            if len(transactions) == 2:
                break
    put, expiry = transactions
    assert put.changes[0].expires_at_ms == (put.commit_ts >> 18) + 50 <= expiry.commit_ts >> 18
    assert (expiry.changes[0].value, expiry.changes[0].expired) == (None, True)
    assert client.get(prefix) is None
