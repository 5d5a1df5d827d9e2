"""A Python feed raises UnavailableError when the two other zones are down for 20 s, although its store runs.

--control stops only the placement members.
"""

import sys
import threading
import time

import torpor
from harness import Cluster, finish, wait_until

with Cluster(3, 2, ("--memory", "128MB", "--workers", "1")) as cluster:
    client, results = torpor.Client(cluster.read_manifest()["endpoints"]), []

    def read_feed():
        try:
            next(batch for batch in client.subscribe(["a"]) if batch.transactions)
            results.append("the change")
        except torpor.TorporError as error:
            results.append(repr(error))

    threading.Thread(target=read_feed, daemon=True).start()
    time.sleep(1)
    zone = cluster.list_nodes("store")[0]["zone"]
    nodes = (
        cluster.list_nodes("placement")
        if "--control" in sys.argv
        else [it for it in cluster.list_nodes() if it["zone"] != zone]
    )
    for node in nodes:
        cluster.control_node("kill", node)
    time.sleep(20)
    for node in sorted(nodes, key=lambda it: it["role"]):
        cluster.start_node(node)
    cluster.run_command("put", "a", "1", "--timeout", "30s")
    wait_until(lambda: results, 15)
finish(results == ["the change"], f"expected ['the change']; actual {results}")
