"""A sink does not continue a topic whose old expiry of a key is later than the new cluster's put of that key.

Trigger: the old sink, with `--resolved-interval 60s`, outlives the restore. An application renews a lease in the new cluster,
which then expires in the old one. With `--control`, the old sink stops before the renewal.
"""

import sys

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, run_sink, start_sink
from torpor import Client


def list_changes():
    return [it for it in kafka.list_values("change") if it["key"] == "lease/1"]


with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    old_client, new_client = (
        Client(it.env["TORPOR_ENDPOINTS"], timeout=60) for it in (source, target)
    )
    kafka = Kafka()
    source.run_command("feed", "create", "billing")
    with start_sink(source, "billing", kafka, "--resolved-interval", "60s") as old_sink:
        old_client.put("lease/1", "old", ttl=10)
        assert wait_until(list_changes, 30)
        source.run_command("backup", source.directory / "backup")
        target.run_command("restore", source.directory / "backup")
        if "--control" in sys.argv:
            old_sink.kill()
        new_client.put("lease/1", "renewed")
        assert "--control" in sys.argv or wait_until(
            lambda: list_changes()[-1]["value"] is None, 30
        )
    status, errors = run_sink(target, "billing", kafka, "--until", new_client.put("other", "1"))
# The rules of docs/kafka.md, "Dropping repetitions".
last_change = {"commit_ts": 0}
for change in list_changes():
    if int(change.get("original_commit_ts", change["commit_ts"])) > int(last_change["commit_ts"]):
        last_change = change
finish(
    status != 0 or last_change["value"] == "renewed",
    f"expected: a refusal, or `renewed`; actual: status {status}, {last_change['value']}, {errors!r}, {list_changes()}",
)
