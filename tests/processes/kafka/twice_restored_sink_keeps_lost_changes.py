"""A sink does not continue a topic with a change that the first of two restores has lost.

Trigger: no sink runs between the restores. With `--control`, the sink starts after the first one.
"""

import sys
import time

from harness import Cluster, finish
from support import CLUSTER_OPTIONS, Kafka, run_sink
from torpor import Client

with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as first_target,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "9400")) as second_target,
):
    client, kafka = Client(source.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    client.create_feed("billing")
    assert run_sink(source, "billing", kafka, "--until", client.put("charge/1", "1200"))[0] == 0
    source.run_command("backup", source.directory / "backup")
    assert run_sink(source, "billing", kafka, "--until", client.put("charge/1", "300"))[0] == 0
    if "--late" in sys.argv:
        client.create_feed("other", prefixes=["other/"])
        # The search reads its first records whatever their age.
        client.commit({f"other/{index}": "1" for index in range(1000)})
        assert run_sink(source, "other", kafka, "--until", client.put("other/last", "1"))[0] == 0
        time.sleep(12)
    first_target.run_command("restore", source.directory / "backup")
    first_target.run_command("backup", first_target.directory / "backup")
    second_target.run_command("restore", first_target.directory / "backup")
    target = first_target if "--control" in sys.argv else second_target
    client = Client(target.env["TORPOR_ENDPOINTS"], timeout=60)
    status, errors = run_sink(target, "billing", kafka, "--until", client.put("other", "1"))
    expected = client.get("charge/1").decode()
actual = [it["value"] for it in kafka.list_values("change") if it["key"] == "charge/1"][-1]
assert status == 0 or "has changes that this cluster lacks" in errors, errors
finish(
    actual == expected or status != 0,
    f"expected the value {expected} in the topic, or a refusal; actual {actual}, status {status}",
)
