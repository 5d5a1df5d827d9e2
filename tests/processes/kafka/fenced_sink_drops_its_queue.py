"""A sink that is cut from Kafka ends at its fence although its queue is full, and none of its records
is appended when the link returns, not even those that it has passed to the kernel."""

import time

from harness import Cluster, finish, wait_until
from support import (
    CLUSTER_OPTIONS,
    Kafka,
    cut_connections,
    list_connections,
    restore_connections,
    run_sink,
    start_sink,
)
from torpor import Client

with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    client.create_feed("billing")
    options, properties = ("--resolved-interval", "1h"), "queue.buffering.max.messages=10"
    with start_sink(cluster, "billing", kafka, *options, properties=properties) as sink:
        assert wait_until(lambda: kafka.list_values("resolved"), 60), "the sink has not started"
        time.sleep(0.5)
        cut_connections(kafka)
        client.commit({f"charge/{index}": "old" for index in range(100)})
        until_ts = client.put("charge/0", "newest")
        time.sleep(1)
        status, errors = run_sink(cluster, "billing", kafka, "--until", until_ts)
        assert status == 0, errors
        has_ended = wait_until(lambda: sink.poll() is not None, 30)
        record_count = len(kafka.partitions[0])
        restore_connections()
        # A socket that lingers sends its data at its next retransmission.
        assert wait_until(lambda: not any(it[1] for it in list_connections(kafka)), 120)
        time.sleep(1)
    later_count = len(kafka.partitions[0]) - record_count
finish(
    has_ended and later_count == 0,
    f"expected an exit and no later record; actual {has_ended=}, {later_count=}",
)
