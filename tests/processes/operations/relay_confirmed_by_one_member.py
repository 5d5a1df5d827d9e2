"""A store keeps a relay that reaches only one member, so its old disk is not detected.

One replica of the region is down. A second replica, the member of its zone and one neighbor are cut from the other two
members. That replica's disk is copied, and it acknowledges writes for 3 s with the third replica. Every node then
crashes, and the cut ends. The two members, the outdated replica and the copy start first.
--control leaves the neighbor connected to every member.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result

with Cluster(("a1", "a2", "b1", "b2", "c1", "c2"), split_keys=["m"]) as cluster:
    # Relays are tried in the order of their IDs.
    stores = sorted(
        (node for node in cluster.nodes.values() if node.role == "store"), key=lambda node: node.id
    )
    relay, outdated = (node for node in stores if node.zone == stores[0].zone)
    replica, partner = (cluster[f"{zone}1"] for zone in "abc" if zone != relay.zone)
    majority = [f"p{relay.zone}", f"p{partner.zone}"]
    for key, node in (
        ("key", outdated),
        ("key", replica),
        ("key", partner),
        ("other", relay),
        ("other", replica),
    ):
        cluster.run_logged_command("move", key, "--to", node.id)
    cluster.run_command("transfer-leader", "key", "--to", partner.id, check=True)
    cluster.run_command("put", "key", "old", check=True)
    assert [cluster.get_value("key", "--store", node.id) for node in (replica, outdated)] == [
        "old",
        "old",
    ]
    time.sleep(1)
    outdated.stop_process()
    cluster.set_partitions(
        ([f"p{replica.zone}", replica.name] + ([] if IS_CONTROL else [relay.name]), majority)
    )
    time.sleep(2)
    replica.copy_data()
    for _ in range(3):
        cluster.run_command("put", "key", "acknowledged", check=True, endpoints=partner.address)
        time.sleep(1)
    for node in cluster.nodes.values():
        node.stop_process()
    replica.restore_data()
    time.sleep(1)
    cluster.set_partitions()
    for node in (*map(cluster.nodes.get, majority), replica, outdated):
        node.start_process()
    time.sleep(6)
    log_message("/readyz of the old disk:", replica.fetch_readiness())
    first_value = cluster.get_value("key", "--timeout", "4s")
    for node in cluster.nodes.values():
        if not node.is_running():
            node.start_process()
    time.sleep(10)
    final_value = cluster.get_value("key", "--timeout", "4s")
report_result(
    "old" in (first_value, final_value),
    "'acknowledged' or an error",
    f"{first_value[:60]!r} while the third replica is down, and {final_value[:60]!r} after its return",
)
