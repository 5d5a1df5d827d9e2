"""A sink whose topic is created again exits, and commits no resolved record to the new topic.

The topic keeps its partition count, or loses half. It is replaced between two resolved records. A sink
that has a change to write finds the loss in that record's offset, before its next resolved record is due.
"""

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, start_sink
from torpor import Client


def count_committed_records(kafka):
    with kafka.lock:
        return sum(
            it.value["type"] == "resolved" for records in kafka.list_committed() for it in records
        )


def replace_topic(name, partition_count, resolved_interval, has_later_change):
    """Returns whether the sink has exited with the cause, and the new topic's resolved records."""
    kafka = Kafka(4)
    client.create_feed(name)
    client.put("charge", "100")
    with start_sink(cluster, name, kafka, "--resolved-interval", resolved_interval) as sink:
        assert wait_until(lambda: count_committed_records(kafka) >= 4, 60)
        with kafka.lock:
            assert len(kafka.list_values("resolved")) == 4, "the second round has begun"
            kafka.partitions = [[] for _ in range(partition_count)]
            kafka.leaders, kafka.producer_states = kafka.leaders[:partition_count], {}
        if has_later_change:
            client.put("charge", "200")
        wait_until(lambda: sink.poll() is not None or count_committed_records(kafka), 60)
        has_exited = sink.poll() == 1 and "deleted and created again" in sink.stderr.read()
    return has_exited, count_committed_records(kafka)


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    actual = [
        replace_topic("same", 4, "5s", has_later_change=False),
        replace_topic("smaller", 2, "5s", has_later_change=False),
        replace_topic("busy", 4, "1h", has_later_change=True),
    ]
finish(actual == [(True, 0)] * 3, f"expected: exits, and no resolved record; actual: {actual}")
