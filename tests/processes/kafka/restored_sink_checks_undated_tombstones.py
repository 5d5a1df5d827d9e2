"""A sink of a restored feed refuses a topic in which compaction has left only the tombstone of a lost delete.

Release 0.3.0 writes such a tombstone without a timestamp. The cases without a loss must continue.
"""

import json
import time
import zlib

from harness import Cluster, finish
from support import CLUSTER_OPTIONS, Kafka, Record, run_sink
from torpor import Client

LOST, CONTINUED = "that this cluster lacks", "continued"
NAMES = ("lost", "later-put", "absent", "replayed", "old", "skipped", "moved")


def build_tombstone(key, age_s=0):
    return Record(json.dumps({"key": key}).encode(), None, {}, int((time.time() - age_s) * 1000))


def start_restored_sink(name, records, *options):
    kafka = Kafka(2)
    partition = (zlib.crc32(b"row") + (name == "moved")) % 2
    if name in ("absent", "replayed"):
        partition = zlib.crc32(name.encode()) % 2
    kafka.partitions[partition] = records
    options = ("--format=debezium", "--until", until_ts, *options)
    status, errors = run_sink(target, name, kafka, *options)
    return CONTINUED if status == 0 else LOST if LOST in errors else errors


with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    client = Client(source.env["TORPOR_ENDPOINTS"], timeout=60)
    put_ts = client.put("row", "1200")
    for name in NAMES:
        client.create_feed(name)
    client.put("replayed", "1")
    source.run_command("backup", source.directory / "backup")
    target.run_command("restore", source.directory / "backup")
    until_ts = Client(target.env["TORPOR_ENDPOINTS"], timeout=60).put("new", "1")
    tombstone = build_tombstone("row")
    put = tombstone._replace(value={"op": "c", "source": {"commit_ts": str(put_ts)}})
    actual = {
        "lost": start_restored_sink("lost", [tombstone]),
        "later-put": start_restored_sink("later-put", [tombstone, put]),
        "absent": start_restored_sink("absent", [build_tombstone("absent")]),
        "replayed": start_restored_sink("replayed", [build_tombstone("replayed")]),
        "old": start_restored_sink("old", [build_tombstone("row", age_s=3600)]),
        "skipped": start_restored_sink("skipped", [tombstone], "--skip-origin=mirror"),
        "moved": start_restored_sink("moved", [tombstone]),
    }
expected = {**dict.fromkeys(NAMES, CONTINUED), "lost": LOST}
finish(actual == expected, f"expected: a refusal of `lost` alone; actual: {actual}")
