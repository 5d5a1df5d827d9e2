"""A read with `max_staleness` must not fail with `too_old`, since its caller has named no timestamp.

Promise: `max_staleness_ms` "accepts a snapshot of up to that age" (docs/api.md#reads), so a fresh one is valid.
`too_old` is the error of a timestamp below the retained history.
Trigger: the staleness bound exceeds the retention. One store is cut off from the other nodes, but not from the
client, which reads two regions in one snapshot. With `--control`, the bound is below the retention.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result

RETENTION_S = 2
MAX_STALENESS = "1s" if IS_CONTROL else "1m"

with Cluster(("a1", "a2", "b1", "c1"), split_keys=["second"]) as cluster:
    cluster.run_command(
        "settings", "--balancing", "off", "--history-retention", f"{RETENTION_S}s", check=True
    )
    for key, name in (("first", "a1"), ("second", "a2")):
        cluster.run_command("put", key, "1", check=True)
        cluster.run_command("move", key, "--to", cluster[name].id, check=True)
    time.sleep(2)
    cluster.set_partitions((["a1"], [name for name in cluster.nodes if name != "a1"]))
    time.sleep(RETENTION_S + 8)
    errors = []
    for arguments in [("get", "first", "second"), ("scan",)] * 5:
        options = ("--max-staleness", MAX_STALENESS, "--zone", "a")
        result = cluster.run_command(*arguments, *options, endpoints=cluster["b1"].address)
        if result.returncode:
            errors.append(result.stderr.splitlines()[0])
    log_message("a fresh scan exits with", cluster.run_command("scan", "--zone", "a").returncode)
    report_result(bool(errors), "10 reads succeed", f"{len(errors)} fail {errors[:1]}")
