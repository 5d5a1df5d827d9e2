"""After a rollback of every node, a running feed ends, even if its regions have changed since.

--control leaves the splits, the merge and the moves out.
"""

import signal
import subprocess
import time

from operations.support import IS_CONTROL, Cluster, report_result, wait_until

with Cluster(("a1", "a2", "b1", "c1"), split_keys=["m", "t"]) as cluster:
    cluster.run_command("settings", "--balancing", "off", check=True)
    nodes = list(cluster.nodes.values())

    def start_nodes():
        for node in [node.start_process() for node in nodes]:
            node.wait_until_ready()

    for node in nodes:
        node.send_signal(signal.SIGINT)
    for node in nodes:
        node.process.wait()
        node.copy_data()
    start_nodes()
    time.sleep(2)
    feeds = [
        cluster.start_command("feed", "--prefix", prefix, stderr=subprocess.PIPE)
        for prefix in ("", "k")
    ]
    moves = [f"move key --to {cluster[name].id}" for name in ("a2", "a1")]
    for change in [] if IS_CONTROL else ["split g", "merge t", "split d", *moves]:
        cluster.run_command(*change.split(), check=True)
    cluster.run_command("put", "key", "abandoned", check=True)
    time.sleep(2)
    for node in nodes:
        node.stop_process()
    for node in nodes:
        node.restore_data()
    start_nodes()
    cluster.run_command("put", "key", "current", check=True)
    wait_until(lambda: all(feed.poll() is not None for feed in feeds), 30)
    actual = [
        "running" if feed.poll() is None else feed.stderr.readline().split(":")[0] for feed in feeds
    ]
expected = ["error [invalid_argument]"] * len(feeds)
report_result(actual != expected, expected, f"{actual} after 30 s")
