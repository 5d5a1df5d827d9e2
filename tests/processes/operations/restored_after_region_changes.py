#!/usr/bin/env python3
"""`recover --restored` continues every key from copies with splits, merges and a removal between them.

The removed store had the highest ID, and is not named in `--lost`. Afterwards all members are lost, and
the gap of the restore must outlast their recovery.
"""

from support import Cluster, parse_json_lines, report_result, wait_until

KEYS = list("bdfhkp")


def list_gap_ids(result, line_type):
    return [line["to_ts"] for line in parse_json_lines(result.stdout) if line["type"] == line_type]


with Cluster(split_keys=["m"]) as cluster:
    nodes = list(cluster.nodes.values())
    members = [node for node in nodes if node.role == "placement"]
    cluster.run_command("settings", "--balancing", "off", check=True)
    start_ts = cluster.run_json_command("put", KEYS[0], "acknowledged")[0]["commit_ts"]
    cluster.import_rows((key, "acknowledged") for key in KEYS)
    removed_store = cluster.add_node("a2", "store", "a").start_process()
    removed_store.wait_until_ready()
    cluster.refresh_node_ids()
    cluster.run_command("move", "p", "--to", removed_store.id, "--timeout", "60s", check=True)
    cluster.run_command("node", "remove", removed_store.id, "--yes", "--timeout", "60s", check=True)
    wait_until(lambda: not removed_store.is_running(), 60, "the exit of the removed store")
    changes = {"a1": ("split", "e"), "b1": ("split", "g"), "c1": ("merge", "m")}
    for name, change in changes.items():
        cluster[name].copy_data()
        cluster.run_command(*change, "--timeout", "60s", check=True)
    cluster.run_command("put", "lost", "acknowledged", check=True)
    for node in nodes:
        node.stop_process()
    for name in changes:
        cluster[name].restore_data()
    # Without a placement majority, the recovery does not depend on a witness that finds a disk old.
    for member in members[1:]:
        member.delete_data()
    for node in nodes:
        node.start_process()
    options = (
        "--placement",
        ",".join(member.address for member in members),
        "--yes",
        "--json",
        "--timeout",
        "60s",
    )
    gap_ids = list_gap_ids(
        cluster.run_logged_command("recover", "--restored", *options, check=True), "gap"
    )
    values = [cluster.get_value(key, "--timeout", "60s") for key in KEYS]
    wait_until(lambda: cluster.run_command("verify").returncode == 0, 60, "equal replicas")

    for member in members:
        member.delete_data()
    for member in members:
        member.start_process()
    recovery = cluster.run_logged_command("recover", *options, check=True)
    later_gap_options = [f"--accept-gap={gap_id}" for gap_id in list_gap_ids(recovery, "gap")]
    end_ts = cluster.run_json_command("put", "end", "1", "--timeout", "60s")[0]["commit_ts"]
    feed = cluster.run_logged_command(
        "feed", "--from", start_ts, "--until", end_ts, "--json", *later_gap_options
    )
    actual = (values, list_gap_ids(recovery, "earlier_gap"), list_gap_ids(feed, "gap"))
    expected = (["acknowledged"] * len(KEYS), gap_ids, gap_ids)
    report_result(actual != expected or len(gap_ids) != 1, expected, actual)
