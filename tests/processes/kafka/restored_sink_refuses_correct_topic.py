"""A sink of a restored feed continues a topic with the expiry of a restored row, but not with an earlier delete of one.

Its properties have a limit that is too low for a consumer.
"""

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, run_sink
from torpor import Client

FEEDS = {"json": "expired/", "debezium": "expired/", "deleted": "deleted/"}

with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    old_client, new_client = (
        Client(it.env["TORPOR_ENDPOINTS"], timeout=60) for it in (source, target)
    )
    for name, prefix in FEEDS.items():
        old_client.create_feed(name, [prefix])
    old_client.put("expired/1", "100", ttl=5)
    old_client.put("deleted/1", "100", ttl=3600)
    source.run_command("backup", source.directory / "backup")
    old_client.delete("deleted/1")
    target.run_command("restore", source.directory / "backup")
    assert wait_until(lambda: not (old_client.get("expired/1") or new_client.get("expired/1")), 60)
    until_ts, topics = old_client.put("other", "1"), {name: Kafka() for name in FEEDS}
    for name, kafka in topics.items():
        record_format = "debezium" if name == "debezium" else "json"
        assert run_sink(source, name, kafka, "--format", record_format, "--until", until_ts)[0] == 0
    until_ts, properties = new_client.put("other", "2"), "receive.message.max.bytes=20000000"
    results = [
        run_sink(target, *it, "--until", until_ts, properties=properties) for it in topics.items()
    ]
statuses = [status for status, _ in results]
finish(
    statuses == [0, 0, 1] and "that this cluster lacks" in results[2][1],
    f"expected: only the last topic is refused; actual: {results}",
)
