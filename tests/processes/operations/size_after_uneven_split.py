#!/usr/bin/env python3
"""`node list` shows half of a region's size after a split that leaves all rows in the left part."""

import time

from support import Cluster, report_result, wait_until

ROW_COUNT, VALUE_BYTES = 400, 10_000


def has_expected_size(cluster):
    nodes = cluster.run_json_command("node", "list")
    size_bytes = next(node["bytes"] for node in nodes if node["role"] == "store")
    return 0.85 < size_bytes / (ROW_COUNT * VALUE_BYTES) < 1.15


with Cluster() as cluster:
    cluster.import_rows((f"a{index}", "v" * VALUE_BYTES) for index in range(ROW_COUNT))
    wait_until(lambda: has_expected_size(cluster), 30, "the size of the imported rows")
    cluster.run_command("split", "a999", check=True)
    # The sum is also right before either part has been measured.
    time.sleep(3)
    is_correct = wait_until(lambda: has_expected_size(cluster), 15)
    report_result(not is_correct, "a size of 4 MB", cluster.run_command("node", "list").stdout)
