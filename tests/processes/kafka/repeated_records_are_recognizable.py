"""A tombstone names the commit of its delete, and a restored feed names those of the old cluster."""

from harness import Cluster, finish
from support import CLUSTER_OPTIONS, Kafka, remove_progress, run_sink
from torpor import Client

with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    client, kafka = Client(source.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    client.create_feed("billing")
    expected = [str(client.put("charge/1", "1200")), str(client.delete("charge/1")), None]
    source.run_command("backup", source.directory / "backup")
    target.run_command("restore", source.directory / "backup")
    until_ts = Client(target.env["TORPOR_ENDPOINTS"], timeout=60).put("charge/1", "300")
    status, errors = run_sink(target, "billing", kafka, "--format=debezium", "--until", until_ts)
    assert status == 0, errors
put, delete, tombstone, last = (
    remove_progress(it) for it in kafka.partitions[0] if b"charge/1" in it.key
)
actual = [record.value["source"].get("original_commit_ts") for record in (put, delete, last)]
expected_headers = {
    b"torpor-commit-ts": delete.value["source"]["commit_ts"].encode(),
    b"torpor-original-commit-ts": expected[1].encode(),
    b"torpor-restored-feed": last.headers[b"torpor-restored-feed"],
}
finish(
    actual == expected and tombstone.headers == expected_headers,
    f"expected {expected} and {expected_headers}; actual {actual} and {tombstone.headers}",
)
