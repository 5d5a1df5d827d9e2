"""Another store continues a log whose writer gets no response from the bucket, or is cut from the other
stores, although that writer still reaches the placement service."""

import subprocess
import time

from harness import finish, wait_until
from support import STORE_PORTS, BackupCluster, Bucket

# A request to the bucket times out after 120 s.
TIMEOUT_S = 90


def find_writer_port():
    ports = []
    bucket.intercept = lambda it: ports.append(it.port) if it.command == "PUT" else None
    assert wait_until(lambda: ports, 60), "no store writes the log"
    return ports[0]


def cut_store(writer_port):
    def list_ports(is_writer):
        stores = zip(cluster.list_nodes("store"), STORE_PORTS, strict=True)
        stores = [store for store, port in stores if (port == writer_port) == is_writer]
        fields = ("address", "peer_address")
        return ", ".join(it[field].rpartition(":")[2] for it in stores for field in fields)

    other_groups = ", ".join(str(port) for port in STORE_PORTS if port != writer_port)
    rules = f"""table inet partition {{ chain output {{ type filter hook output priority 0;
        meta skgid {writer_port} tcp dport {{ {list_ports(False)} }} drop
        meta skgid {{ {other_groups} }} tcp dport {{ {list_ports(True)} }} drop
    }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def is_log_continued():
    return cluster.wait_for_backup_of(client.put("shipment/1", "loaded"), TIMEOUT_S)


bucket = Bucket()
with BackupCluster() as cluster:
    cluster.restart_stores()
    client = cluster.connect_client()
    cluster.run_backup("--continuous")
    failed_port = find_writer_port()
    bucket.intercept = lambda it: time.sleep(600 * (it.port == failed_port and it.command == "PUT"))
    results = [is_log_continued()]
    cut_store(find_writer_port())
    results.append(is_log_continued())
finish(all(results), f"expected a takeover after both faults; actual {results}")
