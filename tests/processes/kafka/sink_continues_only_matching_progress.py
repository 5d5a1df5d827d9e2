"""A sink keeps the order of each key when partitions are added, also in a topic of release 0.4.0. It refuses a feed
that has moved past the topic, until `--discard-progress`, and accepts one that has moved back."""

import re

from harness import Cluster, finish
from support import CLUSTER_OPTIONS, Kafka, remove_progress, run_sink
from torpor import Client


def deliver_changes(*options):
    """Returns the sink's errors if it fails, and otherwise the number of partitions with the new changes."""
    commit_ts = client.commit({f"charge/{index}": "1" for index in range(64)}).commit_ts
    status, errors = run_sink(cluster, "billing", kafka, "--until", commit_ts, *options)
    partitions = [
        {it.value.get("commit_ts") for it in records} for records in kafka.list_committed()
    ]
    return errors if status else sum(str(commit_ts) in it for it in partitions)


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka(2)
    start_ts = client.create_feed("billing").created_ts
    actual = {"first": deliver_changes()}
    kafka.add_partitions(2)
    actual["added partitions"] = deliver_changes()
    kafka.partitions = [list(map(remove_progress, records)) for records in kafka.partitions]
    actual["release 0.4.0"] = deliver_changes()
    client.seek_feed("billing", start_ts)
    actual["seek back"] = deliver_changes()
    client.seek_feed("billing", client.put("skipped", "1"))
    errors = deliver_changes()
    assert "the topic has its changes only up to" in str(errors), errors
    option = re.search(r"--discard-progress \d+", errors)[0].split()
    actual["discarded"] = deliver_changes(*option)
    client.seek_feed("billing", client.put("skipped", "2"))
    assert "only up to" in str(deliver_changes(*option)), "the option has covered a later progress"
expected = {**dict.fromkeys(actual, 2), "discarded": 4}
finish(actual == expected, f"expected: {expected}; actual: {actual}")
