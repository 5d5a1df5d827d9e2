"""A sink that cannot reach the placement service discards the requests in its sockets, repeats none of them,
and delivers them once the service has returned."""

import os
import signal
import time

from harness import Cluster, finish, wait_until
from support import (
    CLUSTER_OPTIONS,
    Kafka,
    cut_connections,
    list_connections,
    restore_connections,
    start_sink,
)
from torpor import Client


def signal_members(signal_number):
    for node in cluster.list_nodes("placement"):
        os.kill(node["pid"], signal_number)


def count_unsent_bytes():
    return sum(byte_count for _, byte_count in list_connections(kafka))


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka, "--resolved-interval", "1h"):
        assert wait_until(lambda: kafka.list_values("resolved"), 60), "the sink has not started"
        time.sleep(0.5)
        cut_connections(kafka)
        client.put("charge", "1" * 4000)
        assert wait_until(lambda: count_unsent_bytes() > 4000, 60)
        signal_members(signal.SIGSTOP)
        is_discarded = wait_until(lambda: count_unsent_bytes() < 4000, 20)
        restore_connections()
        time.sleep(3)
        early_count = len(kafka.list_values("change"))
        signal_members(signal.SIGCONT)
        client.put("charge", "2")
        wait_until(lambda: len(kafka.list_values("change")) >= 2, 60)
actual = (is_discarded, early_count, [it["value"][0] for it in kafka.list_values("change")])
expected = (True, 0, ["1", "2"])
finish(actual == expected, f"expected: {expected}; actual: {actual}")
