"""A checkpoint from just before a crash is accepted while a region has no majority.

`--control` restarts every store.
"""

import time

from operations.support import IS_CONTROL, Cluster, report_result, wait_until

KEYS = [f"k{index}" for index in range(10)]

with Cluster(("a1", "a2", "b1", "b2", "c1", "c2"), KEYS[1:]) as cluster:
    cluster.wait_until_healthy()
    cluster.run_command("feed", "create", "billing", check=True)
    start_ts, end_ts = (cluster.run_json_command("put", "k0", it)[0]["commit_ts"] for it in "12")
    lines = cluster.run_json_command("feed", "--from", start_ts, "--until", end_ts)
    for node in cluster.nodes.values():
        node.stop_process()
    # A shorter interval is no outage.
    time.sleep(2.5)
    for node in cluster.nodes.values():
        if IS_CONTROL or node.name not in ("a1", "a2", "b2"):
            node.start_process()

    def seek_feed(position):
        return cluster.run_logged_command("feed", "seek", "billing", "--to", position).returncode

    wait_until(lambda: seek_feed(start_ts) == 0, 60, "a seek to a timestamp")
    checkpoint = lines[-1]["checkpoint"]
    creation = cluster.run_logged_command("feed", "create", "mirror", "--from", checkpoint)
    actual = [seek_feed(checkpoint), creation.returncode]
report_result(any(actual), [0, 0], actual)
