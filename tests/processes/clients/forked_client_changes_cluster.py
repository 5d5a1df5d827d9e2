"""After `fork`, a Python client writes to another cluster than the one that it has been using.

Promise: without `cluster_id`, a client asks its endpoints once and keeps that cluster
(docs/api.md#naming-the-cluster). "No request runs in a cluster other than `cluster_id`, which by default
is that of the endpoints that answer at the first request" (`help(torpor.Client)`).
Trigger: the client has used cluster A. Its endpoint's address then passes to a node of cluster B, and the
program forks a worker. The parent stays with A, but B acknowledges the worker's write. `--control` uses
a thread instead of a child.
"""

import multiprocessing
import sys
import threading

import harness
import torpor

WORKER_CLASS = threading.Thread if "--control" in sys.argv else multiprocessing.Process


def record_payment(client):
    try:
        client.put("paid/invoice-4711", "250")
    except torpor.TorporError as error:
        print(f"the worker's put has raised {error!r}")


with harness.Cluster(regions=1) as first_cluster:
    last_node = max(first_cluster.list_nodes(), key=lambda node: node["address"])
    client = torpor.Client(last_node["address"], timeout=5)
    client.put("paid/invoice-4710", "100")
    first_cluster.control_node("stop", last_node)
    base_port = last_node["address"].rsplit(":", 1)[1]
    with harness.Cluster(regions=1, options=("--base-port", base_port)) as second_cluster:
        assert client.get("paid/invoice-4710") == b"100"
        worker = WORKER_CLASS(target=record_payment, args=(client,))
        worker.start()
        worker.join()
        values = [
            cluster.run_command("get", "paid/invoice-4711")[0]["value"]
            for cluster in (first_cluster, second_cluster)
        ]
        harness.finish(
            values[1] is None,
            f"expected: no write in the second cluster; actual (first, second): {values}",
        )
