#!/usr/bin/env python3
"""`recover --restored` loses acknowledged writes without a gap, and a feed passes the loss unnoticed.

The stores are restored from the same snapshots for a second time, and the members from snapshots that were taken
after the first recovery. `--control` restores the members from snapshots that precede the first recovery.
"""

import time

from support import IS_CONTROL, Cluster, parse_json_lines, report_result


def restore_cluster(cluster, member_suffix):
    """Returns the gap lines of the recovery."""
    for node in cluster.nodes.values():
        node.stop_process()
    for node in cluster.nodes.values():
        node.restore_data("first" if node.role == "store" else member_suffix)
    for node in cluster.nodes.values():
        node.start_process()
    time.sleep(3)
    result = cluster.run_logged_command(
        "recover", "--restored", "--yes", "--timeout", "30s", "--json", check=True
    )
    time.sleep(3)
    cluster.run_command("feed", "drop", "placement-recovery", check=True)
    return [line for line in parse_json_lines(result.stdout) if line["type"] == "gap"]


with Cluster(split_keys=["m"]) as cluster:
    members = [node for node in cluster.nodes.values() if node.role == "placement"]
    cluster.run_command("settings", "--balancing", "off", check=True)
    cluster.run_command("put", "key", "old", check=True)
    for node in cluster.nodes.values():
        if node.role == "store":
            node.copy_data("first")
    time.sleep(4)
    for node in members:
        node.copy_data("first")
    restore_cluster(cluster, "first")

    commit_ts = cluster.run_json_command("put", "key", "acknowledged")[0]["commit_ts"]
    checkpoint = cluster.run_json_command(
        "feed", "--from", int(commit_ts) - 1, "--until", commit_ts
    )[-1]["checkpoint"]
    time.sleep(4)
    for node in members:
        node.copy_data("second")
    gaps = restore_cluster(cluster, "first" if IS_CONTROL else "second")

    value = cluster.get_value("key")
    end_ts = cluster.run_json_command("put", "other", "1")[0]["commit_ts"]
    feed = cluster.run_logged_command(
        "feed", "--from", checkpoint, "--until", end_ts, "--json", timeout_s=20
    )
    report_result(
        value != "acknowledged" and (not gaps or feed.returncode == 0),
        "a lost write is in a reported gap, which stops the feed",
        f"the value is {value!r}, {len(gaps)} gaps are reported, and the feed exits with {feed.returncode}",
    )
