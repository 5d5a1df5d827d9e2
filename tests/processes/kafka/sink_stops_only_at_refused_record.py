"""A refused record stops the sink before any later record of its partition is written. A record above
the queue's limit does not, nor does a broker that denies for a while that the topic exists."""

import time

from harness import Cluster, finish, wait_until
from support import (
    CLUSTER_OPTIONS,
    MESSAGE_TOO_LARGE,
    UNKNOWN_TOPIC_OR_PARTITION,
    Kafka,
    run_sink,
    start_sink,
)
from torpor import Client


def list_timestamps():
    return list(dict.fromkeys(int(value["commit_ts"]) for value in kafka.list_values("change")))


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    client.create_feed("billing")
    expected = [client.put("charge/1", value) for value in ("1" * 600_000, "corrected")]
    kafka.inject_error = lambda batch: batch.byte_count > 500_000 and MESSAGE_TOO_LARGE
    for _ in range(3):
        status, errors = run_sink(cluster, "billing", kafka, "--until", expected[-1])
        assert status == 1 and '"charge/1"' in errors and "too large" in errors, errors
        assert not list_timestamps(), "a record has passed the refused one"

    kafka.inject_error = lambda batch: 0
    properties = "queue.buffering.max.kbytes=512\ntopic.metadata.propagation.max.ms=1"
    with start_sink(cluster, "billing", kafka, properties=properties) as sink:
        assert wait_until(lambda: list_timestamps() == expected, 60), "the large record is missing"
        # A topic that returns keeps its records and its producers.
        kafka.topic_error = UNKNOWN_TOPIC_OR_PARTITION
        expected += [client.put("charge/1", str(index)) for index in range(3)]
        time.sleep(3)
        kafka.topic_error = 0
        expected.append(client.put("charge/1", "last"))
        wait_until(lambda: list_timestamps() == expected or sink.poll() is not None, 60)
        errors = sink.poll() and sink.stderr.read()
finish(list_timestamps() == expected, f"expected {expected}; actual {list_timestamps()} {errors}")
