"""A sink of a restored feed refuses a topic in which compaction has left only the tombstone of a lost delete.

Release 0.3.0 writes such a tombstone without a timestamp. One from before the backup is no loss.
"""

import json
import time

from harness import Cluster, finish
from support import CLUSTER_OPTIONS, Kafka, Record, run_sink
from torpor import Client

LOST, CONTINUED = "that this cluster lacks", "continued"
NAMES = ("lost", "old", "other-keys")


def build_tombstone(key, age_s=0):
    return Record(json.dumps({"key": key}).encode(), None, {}, int((time.time() - age_s) * 1000))


def start_restored_sink(name, records):
    kafka = Kafka(2)
    kafka.partitions[0] = records
    options = ("--format=debezium", "--until", until_ts)
    status, errors = run_sink(target, name, kafka, *options)
    return CONTINUED if status == 0 else LOST if LOST in errors else errors


with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    client = Client(source.env["TORPOR_ENDPOINTS"], timeout=60)
    client.put("row", "1200")
    for name in NAMES:
        client.create_feed(name, ["other/" if name == "other-keys" else "row"])
    source.run_command("backup", source.directory / "backup")
    target.run_command("restore", source.directory / "backup")
    until_ts = Client(target.env["TORPOR_ENDPOINTS"], timeout=60).put("new", "1")
    tombstone = build_tombstone("row")
    actual = {
        "lost": start_restored_sink("lost", [tombstone]),
        "old": start_restored_sink("old", [build_tombstone("row", age_s=3600)]),
        "other-keys": start_restored_sink("other-keys", [tombstone]),
    }
expected = {**dict.fromkeys(NAMES, CONTINUED), "lost": LOST}
finish(actual == expected, f"expected: a refusal of `lost` alone; actual: {actual}")
