"""A bounded scan whose rows fit one page succeeds if a replica of each region can serve one snapshot within the bound.

Trigger: a1 is down. c3 and then c2 fail, so two of 12 regions have no majority, and the later one in key order has
the earlier resolved timestamp. The scan begins just after the last failure. With `--control`, it begins 5 s later.
"""

import time

from support import IS_CONTROL, Cluster, report_result

KEYS = [f"key{index:02d}" for index in range(12)]

with Cluster(("a1", "b1", "c1", "c2", "c3"), split_keys=KEYS[1:]) as cluster:
    cluster.run_command("settings", "--balancing", "off", "--merging", "off", check=True)
    cluster.import_rows([(key, "1") for key in KEYS])
    for key in KEYS:
        name = {KEYS[1]: "c2", KEYS[10]: "c3"}.get(key, "c1")
        cluster.run_command("move", key, "--to", cluster[name].id, check=True)
        cluster.run_command("transfer-leader", key, "--to", cluster["b1"].id, check=True)
    time.sleep(3)
    for name in ("a1", "c3"):
        cluster[name].stop_process()
    time.sleep(1)
    cluster["c2"].stop_process()
    time.sleep(5 if IS_CONTROL else 0.4)
    start_time = time.monotonic()
    options = ("--max-staleness", "5m", "--zone", "b")
    result = cluster.run_command("scan", *options, endpoints=cluster["b1"].address)
    row_count, duration_s = len(result.stdout.splitlines()), time.monotonic() - start_time
    report_result(
        row_count != len(KEYS),
        f"{len(KEYS)} rows",
        f"{row_count} rows in {duration_s:.1f} s, {result.stderr[:120]!r}",
    )
