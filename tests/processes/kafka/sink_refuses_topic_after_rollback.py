"""A restarted sink continues after a crash of every node, but not after a rollback that has lost a change of its topic."""

from harness import finish
from kafka.support import Kafka, run_sink
from operations.support import Cluster


def deliver_change(value):
    until_ts = cluster.run_json_command("put", "charge", value, "--timeout", "60s")[0]["commit_ts"]
    return run_sink(cluster, "billing", kafka, "--until", until_ts, "--timeout", "60s")


def restart_nodes(change_node):
    nodes = cluster.nodes.values()
    for node in nodes:
        node.stop_process()
    for node in nodes:
        change_node(node)
    for node in [node.start_process() for node in nodes]:
        node.wait_until_ready()


with Cluster() as cluster:
    kafka, cluster.env = Kafka(), {"TORPOR_ENDPOINTS": cluster.format_endpoints()}
    cluster.run_command("feed", "create", "billing", check=True)
    assert deliver_change("kept")[0] == 0
    restart_nodes(lambda node: node.copy_data())
    status, errors = deliver_change("lost")
    assert status == 0, errors
    restart_nodes(lambda node: node.restore_data())
    status, errors = deliver_change("new")
values = [it["value"] for it in kafka.list_values("change")]
finish(
    status == 1 and "abandoned history" in errors and values == ["kept", "lost"],
    f"expected: a refusal; actual: status {status}, {values}, {errors!r}",
)
