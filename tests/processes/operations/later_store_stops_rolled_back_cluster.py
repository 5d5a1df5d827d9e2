"""A store that joined after the copy must not stop a rolled-back cluster.

--control does not start that store.
"""

import signal
import time

from support import IS_CONTROL, Cluster, report_result

with Cluster() as cluster:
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
    later_store = cluster.add_node("a2", "store", "a").start_process()
    later_store.wait_until_ready()
    time.sleep(3)
    for node in [*nodes, later_store]:
        node.stop_process()
    for node in nodes:
        node.restore_data()
    start_nodes()
    cluster.run_command("put", "key", "current", check=True)
    if not IS_CONTROL:
        later_store.start_process()
    time.sleep(4)
    for node in [later_store, *nodes]:
        node.stop_process()
    for node in nodes:
        node.start_process()
    result = cluster.run_logged_command("put", "key", "later", "--timeout", "20s")
    readiness = {node.name: node.fetch_readiness()[0] for node in nodes}
report_result(
    result.returncode != 0, "the put succeeds", f"exit {result.returncode}, /readyz {readiness}"
)
