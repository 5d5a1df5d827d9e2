"""A bounded scan of several pages succeeds if a replica of each region can serve one snapshot within the bound.

Trigger: a1 and c2 are down, so the second region has no majority, while the first one has. With `--control`, c2 keeps
running.
"""

import time

from support import IS_CONTROL, Cluster, report_result

FIRST_ROW_COUNT = 20_000

with Cluster(("a1", "b1", "c1", "c2"), split_keys=["second"]) as cluster:
    cluster.run_command("settings", "--balancing", "off", "--merging", "off", check=True)
    cluster.import_rows(
        [*((f"first/{index}", "1") for index in range(FIRST_ROW_COUNT)), ("second", "1")]
    )
    for key, name in (("first", "c1"), ("second", "c2")):
        cluster.run_command("move", key, "--to", cluster[name].id, check=True)
    cluster.run_command("transfer-leader", "first", "--to", cluster["b1"].id, check=True)
    time.sleep(3)
    for name in ("a1",) if IS_CONTROL else ("a1", "c2"):
        cluster[name].stop_process()
    time.sleep(8)
    options = ("--max-staleness", "5m", "--zone", "b", "--timeout", "10s")
    result = cluster.run_command("scan", *options, endpoints=cluster["b1"].address)
    is_complete = len(result.stdout.splitlines()) == FIRST_ROW_COUNT + 1
    report_result(
        not is_complete, "every row", f"is_complete is {is_complete}, {result.stderr[:120]!r}"
    )
