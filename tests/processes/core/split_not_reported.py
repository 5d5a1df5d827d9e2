"""A split is never reported if its stores use a placement member that is cut from its leader.

That member relays their timestamps through the third member, so both stores stay healthy and commit
the split. It relays no region report, and the stores try no other member. One store is cut from
the other two, and one of those reaches only that member.
`--control` leaves the link between that member and its leader intact.
"""

import subprocess
import sys
import time

from harness import BINARY, finish
from support import (
    LagMonitor,
    RoutedCluster,
    Store,
    cut_links,
    decode_message,
    try_put,
)

with RoutedCluster() as cluster:
    time.sleep(6)
    status = Store(cluster.nodes["store-a"]).call_method("GetStatus")
    members = list(map(decode_message, status[3]))
    leader_address = next(member[3][0].decode() for member in members if member[1] == status[4])
    leader_zone = next(
        zone for zone in "abc" if cluster.nodes[f"placement-{zone}"]["address"] == leader_address
    )
    cut_zone, third_zone = (zone for zone in "abc" if zone != leader_zone)
    leader, cut_member, third_member = (
        cluster.nodes[f"placement-{zone}"] for zone in (leader_zone, cut_zone, third_zone)
    )
    gateway, third_store = (
        Store(cluster.nodes[f"store-{cut_zone}"]),
        cluster.nodes[f"store-{third_zone}"],
    )
    monitor = LagMonitor(gateway, b"")
    cluster.run_client("transfer-leader", "m", "--to", cluster.nodes[f"store-{cut_zone}"]["id"])
    isolated_store = cluster.nodes[f"store-{leader_zone}"]
    node_pairs = [
        (isolated_store, cluster.nodes[f"store-{cut_zone}"]),
        (isolated_store, third_store),
    ]
    node_pairs += [(third_store, leader), (third_store, third_member)]
    cut_links(node_pairs + ([] if "--control" in sys.argv else [(leader, cut_member)]))
    time.sleep(4)
    print(
        f"before the split: lag {monitor.measure_lag():.1f} s, puts {[try_put(gateway, key) for key in (b'a', b'z')]}"
    )
    command = [BINARY, "split", "m", "--endpoints", cluster.endpoints]
    cluster.processes.append(
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    time.sleep(10)
    print("exit status of `torpor split m` after 10 s:", cluster.processes[-1].poll())
    outcomes = [try_put(gateway, key) for key in (b"a", b"z")]
    print(
        f"after the split: lag {monitor.measure_lag():.1f} s, puts {outcomes}, timestamp {gateway.get_timestamp()}"
    )
    finish(
        monitor.max_lag <= 3,
        f"expected a lag of at most 3 s, actual {monitor.max_lag:.1f} s; puts of a and z: {outcomes}",
    )
