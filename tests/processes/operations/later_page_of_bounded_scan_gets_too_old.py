"""No page of a scan with `max_staleness` gets `too_old`, also if a fresh snapshot is not available in time.

Trigger: the staleness bound exceeds the retention. The store of the first page is cut off from the other nodes, and
the members are suspended during the scan. With `--control`, they keep running.
"""

import signal
import time

from support import IS_CONTROL, Cluster, report_result

RETENTION_S = 2
# One page holds at most 10,000 rows.
ROW_COUNT = 12_000

with Cluster(("a1", "a2", "b1", "c1"), split_keys=["second"]) as cluster:
    cluster.run_command("settings", "--balancing", "off", check=True)
    rows = "".join(f'{{"key":"first/{index:05}","value":"1"}}\n' for index in range(ROW_COUNT))
    cluster.run_command("import", "--format", "jsonl", "-", stdin=rows, check=True)
    cluster.run_command("put", "second", "1", check=True)
    for key, name in (("first", "a1"), ("second", "a2")):
        cluster.run_command("move", key, "--to", cluster[name].id, check=True)
    cluster.run_command("settings", "--history-retention", f"{RETENTION_S}s", check=True)
    time.sleep(2)
    cluster.set_partitions((["a1"], [name for name in cluster.nodes if name != "a1"]))
    time.sleep(RETENTION_S + 8)
    for name in () if IS_CONTROL else ("pa", "pb", "pc"):
        cluster[name].send_signal(signal.SIGSTOP)
    options = ("--max-staleness", "1m", "--zone", "a", "--timeout", "30s")
    result = cluster.run_command("scan", *options, endpoints=cluster["b1"].address)
    row_count = len(result.stdout.splitlines())
    report_result(
        result.returncode != 0 or row_count != ROW_COUNT + 1,
        f"{ROW_COUNT + 1} rows",
        f"{row_count} rows, {result.stderr[:120]!r}",
    )
