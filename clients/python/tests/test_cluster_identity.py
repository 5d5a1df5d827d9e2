"""An endpoint that belongs to another cluster."""

import pytest
import torpor
from local_cluster import TIMEOUT_S, LocalCluster


def test_no_request_runs_in_another_cluster(cluster, client, prefix, tmp_path):
    with LocalCluster(tmp_path) as other, other.create_client() as other_client:
        endpoints = [other.stores["store-1"], cluster.stores["store-1"], cluster.stores["store-2"]]
        with torpor.Client(endpoints, timeout=TIMEOUT_S) as majority_client:
            commit_ts = majority_client.put(prefix + b"majority", "")
        with torpor.Client(endpoints[:2], cluster_id=cluster.id, timeout=TIMEOUT_S) as pinned:
            with pinned.subscribe([prefix], after=commit_ts - 1, until_ts=commit_ts) as feed:
                assert sum(len(batch.transactions) for batch in feed) == 1
            pinned.put(prefix + b"pinned", "")
        with (
            torpor.Client(endpoints[:2], timeout=TIMEOUT_S) as ambiguous_client,
            pytest.raises(torpor.InvalidArgumentError, match="different clusters"),
        ):
            ambiguous_client.put(prefix + b"ambiguous", "")
        assert list(other_client.scan(prefix)) == []
    assert [row.key for row in client.scan(prefix)] == [prefix + b"majority", prefix + b"pinned"]


def test_placement_members_serve_as_endpoints(cluster, prefix):
    with torpor.Client(cluster.members, timeout=TIMEOUT_S) as client:
        commit_ts = client.put(prefix, "1")
    with (
        torpor.Client(cluster.members[0], cluster_id=cluster.id, timeout=TIMEOUT_S) as client,
        client.subscribe([prefix], after=commit_ts - 1, until_ts=commit_ts) as feed,
    ):
        assert sum(len(batch.transactions) for batch in feed) == 1
