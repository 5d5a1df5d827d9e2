"""Over a slow client link, the Rust client takes a transfer for silence, and fails requests that need under 2 s.

The limit applies only to the nodes' client ports, with a queue of 20 ms. With --control, the Python client
sends the same requests over the same link.
"""

import json
import subprocess
import time

from support import IS_CONTROL, MIB, Cluster, finish
from torpor import Client


def run_shell(command):
    return subprocess.run(command, shell=True, check=True)


with Cluster() as cluster, Client(cluster.endpoints) as client:
    client.put("large", "x" * MIB)
    run_shell(
        "ip link set lo mtu 1500 gso_max_size 3000 && tc qdisc add dev lo root handle 1: htb default 9 && "
        "tc class add dev lo parent 1: classid 1:9 htb rate 20gbit quantum 60000"
    )
    for index, field in ((1, "dport"), (2, "sport")):
        run_shell(f"tc class add dev lo parent 1: classid 1:{index} htb rate 1gbit quantum 1500")
        for node in cluster.list_nodes():
            run_shell(
                f"tc filter add dev lo parent 1: protocol ip u32 match ip {field} {node['address'].split(':')[1]} 0xffff flowid 1:{index}"
            )
    results = []
    for rate_mbit, written_mib in ((5, 0), (20, 3), (50, 7), (100, 7)):
        for index in (1, 2):
            run_shell(
                f"tc class change dev lo parent 1: classid 1:{index} htb rate {rate_mbit}mbit burst 16k cburst 16k quantum 1500 && "
                f"tc qdisc replace dev lo parent 1:{index} bfifo limit {rate_mbit * 2500}"
            )
        writes, start_time = (
            {f"key/{index}": "x" * MIB for index in range(written_mib)},
            time.time(),
        )
        if IS_CONTROL:
            outcome = (
                "ok" if (client.commit(writes) if writes else client.get("large")) else "failed"
            )
        else:
            transaction = json.dumps(
                {"mutations": [{"put": key, "value": value} for key, value in writes.items()]}
            )
            result = (
                cluster.run_command("txn", stdin=transaction)
                if writes
                else cluster.run_command("get", "large")
            )
            outcome = result.stderr.split(":")[0] if result.returncode else "ok"
        operation = f"commit of {written_mib} MiB" if writes else "get of 1 MiB"
        results.append(
            f"{operation} at {rate_mbit} Mbit/s: {outcome} in {time.time() - start_time:.1f} s"
        )
        time.sleep(2)
    finish(
        any(": ok " not in result for result in results),
        "every request succeeds",
        "; ".join(results),
    )
