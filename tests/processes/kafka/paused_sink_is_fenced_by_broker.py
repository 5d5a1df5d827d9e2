"""A sink that is paused with queued records appends none after its successor's, even if it cannot learn of its fence."""

import os
import signal

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, NOT_LEADER_OR_FOLLOWER, Kafka, run_sink, start_sink
from torpor import Client

with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka) as sink:
        assert wait_until(lambda: kafka.list_values("resolved"), 60)
        kafka.inject_error = lambda it: (
            it.records[0].value["type"] == "change" and NOT_LEADER_OR_FOLLOWER
        )
        client.put("charge", "old")
        assert wait_until(lambda: kafka.inject_error(kafka.batches[-1]), 60)
        sink.send_signal(signal.SIGSTOP)
        kafka.inject_error = lambda batch: 0
        status, errors = run_sink(cluster, "billing", kafka, "--until", client.put("charge", "new"))
        assert status == 0, errors
        for node in cluster.list_nodes("placement"):
            os.kill(node["pid"], signal.SIGSTOP)
        sink.send_signal(signal.SIGCONT)
        errors = sink.communicate(timeout=60)[1]
values = [it["value"] for it in kafka.list_values("change")]
finish(
    values[-1] == "new" and "has taken over the topic" in errors,
    f"expected: `new` last, and an exit; actual: {values}, {errors!r}",
)
