"""A sink needs no longer for the second replacement of a stalled client than for the first."""

import time

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, NOT_LEADER_OR_FOLLOWER, Kafka, start_sink
from torpor import Client

MAX_STALL_S = 25


def measure_stall(change_count):
    with kafka.lock:
        stalled_id, start_time = kafka.batches[-1].producer_id, time.monotonic()
        kafka.inject_error = lambda it: it.producer_id == stalled_id and NOT_LEADER_OR_FOLLOWER
    client.put("charge", str(change_count))
    wait_until(lambda: len(kafka.list_values("change")) > change_count, 60)
    return round(time.monotonic() - start_time)


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka):
        assert wait_until(lambda: kafka.list_values("resolved"), 60)
        durations_s = [measure_stall(change_count) for change_count in range(2)]
finish(
    max(durations_s) <= MAX_STALL_S,
    f"expected: stalls of at most {MAX_STALL_S} s; actual: {durations_s}",
)
