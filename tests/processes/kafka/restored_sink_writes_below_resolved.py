"""No change follows a resolved record that covers it, also after a restore.

Trigger: the applications stop, the cluster is backed up and restored, and the applications write to the new cluster.
Only then the sink moves. With `--control`, the old sink stops before the restore.
"""

import sys

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, run_sink, start_sink


def get_resolved_ts():
    return max((int(it["ts"]) for it in kafka.list_values("resolved")), default=0)


with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    kafka = Kafka()
    source.run_command("feed", "create", "billing")
    with start_sink(source, "billing", kafka) as old_sink:
        source.run_command("put", "charge/1", "100")
        assert wait_until(lambda: kafka.list_values("change"), 60)
        source.run_command("backup", source.directory / "backup")
        if "--control" in sys.argv:
            old_sink.kill()
        target.run_command("restore", source.directory / "backup")
        commit_ts = int(target.run_command("put", "charge/2", "200")[0]["commit_ts"])
        assert "--control" in sys.argv or wait_until(lambda: get_resolved_ts() > commit_ts, 60)
    status, errors = run_sink(target, "billing", kafka, "--until", commit_ts)
assert status == 0 or "has resolved the topic up to" in errors, errors
resolved_ts, covered_keys = 0, []
for value in (it.value for it in kafka.partitions[0]):
    if value["type"] == "resolved":
        resolved_ts = max(resolved_ts, int(value["ts"]))
    elif "original_commit_ts" not in value and int(value["commit_ts"]) <= resolved_ts:
        covered_keys.append(value["key"])
finish(
    not covered_keys,
    f"expected: a refusal, or no first delivery below a resolved record; actual: {covered_keys}, "
    f"status {status}, errors {errors!r}",
)
