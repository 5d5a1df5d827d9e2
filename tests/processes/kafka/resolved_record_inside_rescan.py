"""The documented consumer has every row at each resolved record that follows an accepted gap.

The sink's queue is small, so that the rescan takes many round trips. The consumer reads one partition after the other.
"""

import re
import zlib

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, run_sink
from torpor import Client

KEYS, PARTITION_COUNT = {f"charge/{index}" for index in range(2000)}, 2
SMALL_QUEUE = "queue.buffering.max.messages=40"


def lose_two_stores():
    ids = {node["address"]: node["id"] for node in cluster.run_command("node", "list")}
    lost_stores = cluster.list_nodes("store")[:2]
    for store in lost_stores:
        cluster.control_node("kill", store)
    for store in lost_stores:
        options = ("--zone", store["zone"], "--data-dir", cluster.data_dir)
        cluster.run_command("cluster", "add-store", *options)
    lost_ids = ",".join(str(ids[store["address"]]) for store in lost_stores)
    recover = ("recover", "--lost", lost_ids, "--yes", "--timeout", "60s")
    assert wait_until(lambda: cluster.run_command(*recover, check=False), 120)


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka(PARTITION_COUNT)
    client.create_feed("billing")
    until_ts = client.commit(dict.fromkeys(KEYS, "1")).commit_ts
    assert run_sink(cluster, "billing", kafka, "--until", until_ts)[0] == 0
    for node in cluster.run_command("node", "list"):
        if node["role"] == "store":
            cluster.run_command("get", "charge/0", "--store", node["id"])
    lose_two_stores()
    gap_ts = re.search(r"once gap (\d+)", run_sink(cluster, "billing", kafka)[1])[1]
    options = ("--until", client.put("charge/0", "2"), "--accept-gap", gap_ts)
    status, errors = run_sink(cluster, "billing", kafka, *options, properties=SMALL_QUEUE)
    assert status == 0, errors
view, missing_counts = set(), []
for index, records in enumerate(kafka.partitions):
    partition_keys = {key for key in KEYS if zlib.crc32(key.encode()) % PARTITION_COUNT == index}
    has_gap = False
    for value in (record.value for record in records):
        if value["type"] == "gap":
            view, has_gap = view - partition_keys, True
        elif value["type"] != "resolved":
            view.add(value["key"])
        elif has_gap:
            missing_counts.append(len(partition_keys - view))
partition_counts = [value.get("partition_count") for value in kafka.list_values("gap")]
finish(
    set(missing_counts) == {0} and partition_counts == [PARTITION_COUNT] * PARTITION_COUNT,
    f"expected: no missing row; actual: {missing_counts}, partition counts {partition_counts}",
)
