"""A sink replaces a stalled client, whatever its `client.id`.

Trigger: `client.id="billing"`, with the quotes, and the stall of `kafka/sink_replaces_stalled_client`. `--control` omits the quotes.
"""

import sys

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, NOT_LEADER_OR_FOLLOWER, Kafka, start_sink
from torpor import Client

CLIENT_ID, TIMEOUT_S = "billing" if "--control" in sys.argv else '"billing"', 60

with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka(4)
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka, properties=f"client.id={CLIENT_ID}\n") as sink:
        assert wait_until(lambda: len(kafka.list_values("resolved")) > 8, 60)
        with kafka.lock:
            stalled_id = kafka.batches[-1].producer_id
            kafka.inject_error = lambda it: it.producer_id == stalled_id and NOT_LEADER_OR_FOLLOWER
        commit_ts = client.put("charge", "1")
        is_acknowledged = wait_until(
            lambda: client.list_feeds()[0].shards[0].acknowledged_ts >= commit_ts, TIMEOUT_S
        )
    errors = sink.stderr.read()
finish(
    is_acknowledged,
    f"expected: an acknowledgement within {TIMEOUT_S} s; actual: {is_acknowledged}, {errors[-400:]!r}",
)
