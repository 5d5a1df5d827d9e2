"""A store that was paused while an attested old disk served must answer no get after it resumes.

It reaches only the third replica, so that one must give it the proof, ahead of all else.
"""

import signal

from support import Cluster, Node, report_result, wait_until

with Cluster() as cluster:
    b1 = cluster["b1"]

    def pause_node(node):
        node.send_signal(signal.SIGSTOP)
        cluster.set_partitions((["b1"], ["pa", "pb", "pc", "a1"]))

    cluster.restore_zone_behind_writes(Node.restore_snapshot, pause_node)
    cluster.attest_zones("a", "c")
    cluster.run_command("put", "key", "later", "--timeout", "30s", check=True)
    b1.send_signal(signal.SIGCONT)
    values = []

    def read_until_diverged():
        options = ["--store", b1.id, "--timeout", "1s"]
        result = cluster.run_command("get", "key", *options, endpoints=b1.address)
        if result.returncode == 0:
            values.append(result.stdout.strip())
        return "diverged" in b1.fetch_readiness()[1]

    has_stopped = wait_until(read_until_diverged, 20)
    report_result(
        bool(values) or not has_stopped,
        "b1 stops, and returns no value",
        f"b1 {'stops' if has_stopped else 'runs'}, and returns {sorted(set(values))}",
    )
