"""A sink of a restored feed continues exactly the topics that have no lost change of that feed.

The cases are variants of topics that sinks of release 0.4.0 have written, which state no progress. A refusal leaves the feed's position.
"""

import json

from harness import Cluster, finish
from support import (
    CLUSTER_OPTIONS,
    TOPIC_AUTHORIZATION_FAILED,
    Kafka,
    Record,
    remove_progress,
    run_sink,
)
from torpor import Client

LOST, UNREADABLE, CONTINUED = "that this cluster lacks", "allow the sink to read", "continued"
PARTITION_COUNT, OLD_RECORD_COUNT, LOST_KEY = 2, 5000, b"charge/\xff"


def copy_topic(original, is_kept=lambda record: True):
    copy = Kafka(PARTITION_COUNT)
    copy.partitions = [
        list(map(remove_progress, filter(is_kept, records))) for records in original.partitions
    ]
    return copy


def build_control(name, write_time_ms, **control):
    key = f"__torpor/{control['type']}/{name}/0".encode()
    return Record(key, control, {b"torpor-control": json.dumps(control).encode()}, write_time_ms)


def pad_topic(original, timestamp, write_time_ms):
    """Appends more resolved records than the first read covers."""
    copy = copy_topic(original)
    record = build_control("json", write_time_ms, type="resolved", ts=str(timestamp))
    copy.partitions = [records + [record] * OLD_RECORD_COUNT for records in copy.partitions]
    return copy


def start_restored_sink(name, kafka):
    lengths = [len(records) for records in kafka.partitions]
    status, errors = run_sink(target, name, kafka, "--until", until_ts)
    if status == 0:
        has_new_change = any(it["value"] == "new" for it in kafka.list_values("change"))
        return CONTINUED if has_new_change else "status 0 without the new change"
    assert lengths == [len(records) for records in kafka.partitions], errors
    return next((it for it in (LOST, UNREADABLE) if it in errors), errors)


with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    client = Client(source.env["TORPOR_ENDPOINTS"], timeout=60)
    for name in ("json", "debezium", "idle", "long", "empty", "other"):
        prefix = "other/" if name == "other" else "charge/"
        source.run_command("feed", "create", name, "--prefix", prefix)
    json_topic, debezium_topic = Kafka(PARTITION_COUNT), Kafka(PARTITION_COUNT)
    client.put(LOST_KEY, "1200")
    source.run_command("backup", source.directory / "backup")
    target.run_command("restore", source.directory / "backup")
    # The old sink passes the restored timestamp without a change.
    idle_ts = client.put("unrelated", "1")
    assert run_sink(source, "json", json_topic, "--until", idle_ts)[0] == 0
    idle_topic = copy_topic(json_topic)
    target_client = Client(target.env["TORPOR_ENDPOINTS"], timeout=60)
    target_client.put("other/1", "new")
    until_ts = target_client.put("charge/2", "new")
    # This lost change is later than those of the restored cluster.
    lost_ts = client.delete(LOST_KEY)
    assert run_sink(source, "json", json_topic, "--until", lost_ts)[0] == 0
    options = ("--format=debezium", "--until", lost_ts)
    assert run_sink(source, "debezium", debezium_topic, *options)[0] == 0

    now_ms = lost_ts >> 18
    old_ms = now_ms - 3_600_000
    gap_topic, denied_topic, empty_topic = copy_topic(idle_topic), copy_topic(idle_topic), Kafka()
    gap_topic.partitions[1].append(build_control("json", now_ms, type="gap", to_ts=str(lost_ts)))
    denied_topic.fetch_error = empty_topic.fetch_error = TOPIC_AUTHORIZATION_FAILED
    long_topic = pad_topic(Kafka(PARTITION_COUNT), old_ms << 18, old_ms)
    shared_topic = copy_topic(json_topic)
    cases = {
        "delete": ("json", json_topic, LOST),
        "envelope": ("debezium", copy_topic(debezium_topic, lambda it: it.value), LOST),
        "tombstone": ("debezium", copy_topic(debezium_topic, lambda it: not it.value), LOST),
        "gap": ("json", gap_topic, LOST),
        "later records": ("json", pad_topic(json_topic, lost_ts, now_ms), LOST),
        "repetitions": ("json", pad_topic(json_topic, old_ms << 18, now_ms), LOST),
        "slow clock": ("json", pad_topic(json_topic, lost_ts, old_ms), LOST),
        "denied read": ("json", denied_topic, UNREADABLE),
        "no lost change": ("idle", idle_topic, CONTINUED),
        "long topic": ("long", long_topic, CONTINUED),
        "empty topic": ("empty", empty_topic, CONTINUED),
        "other keys": ("other", shared_topic, CONTINUED),
        "after another feed": ("json", shared_topic, LOST),
        # The topic now has changes of the restored cluster, as after a kill before the first acknowledgement.
        "own changes": ("json", idle_topic, CONTINUED),
    }
    expected = {name: outcome for name, (_, _, outcome) in cases.items()}
    actual = {name: start_restored_sink(*case[:2]) for name, case in cases.items()}
assert min(long_topic.fetch_offsets, default=1) > 0, "the sink has read the whole topic"
wrong_cases = {name: outcome for name, outcome in actual.items() if outcome != expected[name]}
finish(not wrong_cases, f"expected: no wrong case; actual: {wrong_cases}")
