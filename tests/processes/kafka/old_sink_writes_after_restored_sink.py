"""After a restore, a topic does not silently get a change of the old cluster.

Trigger: the old cluster's sink starts again after the new one has checked the topic. `--control` leaves it stopped.
"""

import sys

from harness import Cluster, finish
from support import CLUSTER_OPTIONS, Kafka, run_sink
from torpor import Client

with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    client, kafka = Client(source.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    client.create_feed("billing")
    assert run_sink(source, "billing", kafka, "--until", client.put("charge/1", "1200"))[0] == 0
    source.run_command("backup", source.directory / "backup")
    target.run_command("restore", source.directory / "backup")
    target_client = Client(target.env["TORPOR_ENDPOINTS"], timeout=60)
    assert run_sink(target, "billing", kafka, "--until", target_client.put("other", "1"))[0] == 0
    if "--control" not in sys.argv:
        run_sink(source, "billing", kafka, "--until", client.put("charge/1", "300"))
    status, _ = run_sink(target, "billing", kafka, "--until", target_client.put("other", "2"))
actual = [it["value"] for it in kafka.list_values("change") if it["key"] == "charge/1"][-1]
finish(
    actual == "1200" or status != 0,
    f"expected the value 1200 in the topic, or a refusal; actual {actual}, status {status}",
)
