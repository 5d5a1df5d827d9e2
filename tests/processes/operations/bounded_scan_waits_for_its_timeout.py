"""A bounded scan that the nearest store can serve returns at once, also if one of its regions has no majority.

Trigger: a1 is cut off from the other nodes, and c2 is down, so the second region has no majority, while the first one
has. The scan has a limit. With `--control`, c2 keeps running.
"""

import time

from support import IS_CONTROL, Cluster, report_result

MAX_DURATION_S, TIMEOUT_S = 10, 30

with Cluster(("a1", "b1", "c1", "c2"), split_keys=["second"]) as cluster:
    cluster.run_command("settings", "--balancing", "off", "--merging", "off", check=True)
    cluster.import_rows([("first", "1"), *((f"second/{index}", "1") for index in range(10))])
    for key, name in (("first", "c1"), ("second", "c2")):
        cluster.run_command("move", key, "--to", cluster[name].id, check=True)
    time.sleep(3)
    cluster.set_partitions((["a1"], [name for name in cluster.nodes if name != "a1"]))
    # The second region thus passes the snapshot that a1 chooses in the first.
    time.sleep(5)
    if not IS_CONTROL:
        cluster["c2"].stop_process()
    time.sleep(5)
    options = ("--max-staleness", "5m", "--zone", "a", "--limit", 5, "--timeout", f"{TIMEOUT_S}s")
    start_time = time.monotonic()
    result = cluster.run_command("scan", *options, endpoints=cluster["b1"].address)
    duration_s, row_count = time.monotonic() - start_time, len(result.stdout.splitlines())
    report_result(
        duration_s > MAX_DURATION_S or row_count != 5,
        f"5 rows within {MAX_DURATION_S} s",
        f"{row_count} rows in {duration_s:.1f} s, {result.stderr[:120]!r}",
    )
