#!/usr/bin/env python3
"""`recover --restored` loses an acknowledged write that is below the `from_ts` of the gap that it reports.

The stores' snapshots are older than the members' by more than the history retention (10 s here).
`--control` keeps the default retention of 1 hour.
"""

import time

from support import IS_CONTROL, Cluster, parse_json_lines, report_result

with Cluster() as cluster:
    if not IS_CONTROL:
        cluster.run_command("settings", "--history-retention", "10s", check=True)
    cluster.run_command("put", "key", "old", check=True)
    for role in ("store", "placement"):
        for node in cluster.nodes.values():
            if node.role == role:
                node.copy_data()
        if role == "store":
            commit_ts = int(cluster.run_json_command("put", "key", "acknowledged")[0]["commit_ts"])
            time.sleep(30)
    for node in cluster.nodes.values():
        node.stop_process()
    for node in cluster.nodes.values():
        node.restore_data()
    for node in cluster.nodes.values():
        node.start_process()
    time.sleep(3)
    result = cluster.run_logged_command(
        "recover", "--restored", "--yes", "--timeout", "30s", "--json", check=True
    )
    from_ts = min(
        int(line["from_ts"]) for line in parse_json_lines(result.stdout) if line["type"] == "gap"
    )
    value = cluster.get_value("key")
    report_result(
        value != "acknowledged" and commit_ts <= from_ts,
        "the gap's from_ts is below every lost commit",
        f"the value is {value!r}, and from_ts - commit_ts is {((from_ts >> 18) - (commit_ts >> 18)) / 1000} s",
    )
