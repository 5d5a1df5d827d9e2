"""After `init --restore`, a sink delivers exactly the unacknowledged changes, and refuses a topic with a lost one."""

from harness import Cluster, finish
from support import CLUSTER_OPTIONS, Kafka, run_sink
from torpor import Client

topics = {"behind": Kafka(), "ahead": Kafka()}
with Cluster(3, 1, CLUSTER_OPTIONS) as source:
    client = Client(source.env["TORPOR_ENDPOINTS"], timeout=60)
    for name in topics:
        client.create_feed(name, ["charge/"])
    until_ts = client.put("charge/1", "delivered")
    assert [run_sink(source, *it, "--until", until_ts)[0] for it in topics.items()] == [0, 0]
    source.run_command("backup", source.directory / "backup")
    client.put("charge/1", "unacknowledged")
    source.run_command("backup", source.directory / "backup")
    lost_ts = client.put("charge/1", "lost")
    assert run_sink(source, "ahead", topics["ahead"], "--until", lost_ts)[0] == 0
    options = (*CLUSTER_OPTIONS, "--base-port", "8400", "--restore", source.directory / "backup")
    with Cluster(3, 1, options) as target:
        until_ts = Client(target.env["TORPOR_ENDPOINTS"], timeout=60).put("charge/1", "new")
        results = [run_sink(target, *it, "--until", until_ts) for it in topics.items()]
values = [it["value"] for it in topics["behind"].list_values("change")]
finish(
    [status for status, _ in results] == [0, 1]
    and "that this cluster lacks" in results[1][1]
    and values == ["delivered", "unacknowledged", "new"],
    f"expected: three changes, and a refusal of the last topic; actual: {values}, {results}",
)
