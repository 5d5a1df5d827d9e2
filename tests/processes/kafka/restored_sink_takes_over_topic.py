"""A sink of a restored feed ends the old cluster's sink, whose later changes then never reach the topic."""

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, run_sink, start_sink
from torpor import Client


def list_values():
    return [it["value"] for it in kafka.list_values("change")]


with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    old_client, new_client = (
        Client(it.env["TORPOR_ENDPOINTS"], timeout=60) for it in (source, target)
    )
    kafka = Kafka()
    old_client.create_feed("billing", ["charge/"])
    with start_sink(source, "billing", kafka, "--resolved-interval", "1h") as old_sink:
        old_client.put("charge/1", "kept")
        assert wait_until(list_values, 60)
        source.run_command("backup", source.directory / "backup")
        target.run_command("restore", source.directory / "backup")
        status, errors = run_sink(
            target, "billing", kafka, "--until", new_client.put("charge/1", "new")
        )
        assert status == 0 and old_sink.poll() is None, errors
        producer_count = kafka.producer_count
        old_client.put("charge/1", "lost")
        errors = old_sink.communicate(timeout=60)[1]
assert kafka.producer_count == producer_count, "the old sink has fenced the new one"
finish(
    "has taken over the topic" in errors and list_values()[-1] == "new",
    f"expected: an exit, and `new` last; actual: {errors!r}, {list_values()}",
)
