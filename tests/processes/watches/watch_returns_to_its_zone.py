"""A watch that has left the failed store of its zone returns to it. That store's next failure shows it."""

import torpor
from harness import Cluster, finish, wait_until
from support import WatchReader


def wait_for_snapshots(count):
    def is_synced():
        kinds = view.list_kinds("shipment/")
        return kinds.count("started") >= count and kinds[-1] == "synced"

    return wait_until(is_synced, 120)


with Cluster(3, 1, ("--memory", "256MB", "--workers", "1")) as cluster:
    store = cluster.list_nodes("store")[0]
    client = torpor.Client(cluster.env["TORPOR_ENDPOINTS"], zone=store["zone"], timeout=60)
    view, actual = WatchReader(client, ["shipment/"]), []
    assert wait_for_snapshots(1)
    cluster.control_node("kill", store)
    actual.append(wait_for_snapshots(2))
    cluster.start_node(store)
    actual.append(wait_for_snapshots(3))
    cluster.control_node("kill", store)
    actual.append(wait_for_snapshots(4))
finish(
    all(actual),
    f"expected: a snapshot after each step; actual: {actual}, {view.list_kinds('shipment/')}",
)
