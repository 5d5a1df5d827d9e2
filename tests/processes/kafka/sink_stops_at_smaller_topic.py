"""A sink whose topic is deleted and created with 2 partitions instead of 4 exits with the cause, and
the next one delivers every change since."""

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, UNKNOWN_TOPIC_OR_PARTITION, Kafka, run_sink, start_sink
from torpor import Client


def write_keys():
    return {client.put(f"charge/{index}", "100") for index in range(20)}


def list_timestamps():
    return {int(value["commit_ts"]) for value in kafka.list_values("change")}


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka(4)
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka) as sink:
        expected = write_keys()
        assert wait_until(lambda: list_timestamps() == expected, 60)
        with kafka.lock:
            kafka.partitions, kafka.leaders, kafka.producer_states = [[], []], kafka.leaders[:2], {}
            kafka.inject_error = lambda batch: batch.partition >= 2 and UNKNOWN_TOPIC_OR_PARTITION
        expected = write_keys()
        assert wait_until(lambda: sink.poll() is not None, 120), "the sink has not exited"
        errors = sink.stderr.read()
        assert sink.returncode == 1 and "deleted and created again" in errors, errors
    status, errors = run_sink(cluster, "billing", kafka, "--until", max(expected))
missing = expected - list_timestamps()
finish(status == 0 and not missing, f"expected every change; actual missing {missing}, {errors}")
