"""No record is lost or passed if a broker refuses a batch and has no state for its producer.

That holds for a sink's first batch, after the expiry of an idle producer, and for a new producer. The
brokers here forget the producer at the start of each transaction.
"""

import itertools
import zlib

from harness import Cluster, finish, wait_until
from support import (
    CLUSTER_OPTIONS,
    END_TXN,
    NOT_LEADER_OR_FOLLOWER,
    UNKNOWN_PRODUCER_ID,
    Kafka,
    start_sink,
)
from torpor import Client

# Two values fill a batch.
VALUE_BYTES, KEY_COUNT, COMMIT_COUNT = 100_000, 16, 3
FAULTS = ["none", "refusal", "none", "new leader", "none", "new epoch"]


class ForgetfulKafka(Kafka):
    def _change_transaction(self, api_key, request):
        if api_key == END_TXN:
            self.producer_states.clear()
        return super()._change_transaction(api_key, request)


def inject_error(batch):
    if not any(record.value["type"] == "change" for record in batch.records):
        return 0
    fault = next(faults.setdefault(batch.partition, itertools.cycle(FAULTS[1:] + FAULTS[:1])))
    if fault == "new leader":
        kafka.leaders[batch.partition] ^= 1
    return {"refusal": NOT_LEADER_OR_FOLLOWER, "new epoch": UNKNOWN_PRODUCER_ID}.get(fault)


def write_changes():
    """Adds the changes to the expected ones of their partitions, and waits for their delivery."""
    keys = sorted(f"charge/{index}" for index in range(KEY_COUNT))
    for _ in range(COMMIT_COUNT):
        commit_ts = client.commit(dict.fromkeys(keys, "1" * VALUE_BYTES)).commit_ts
        for key in keys:
            partition = zlib.crc32(key.encode()) % len(kafka.partitions)
            expected_changes.setdefault(partition, []).append((commit_ts, key))
    wait_for_resolved(lambda value: int(value["ts"]) >= commit_ts)


def wait_for_resolved(predicate):
    def has_record(records):
        return any(it.value["type"] == "resolved" and predicate(it.value) for it in records)

    wait_until(lambda: all(map(has_record, kafka.partitions)) or sink.poll() is not None, 120)
    assert all(map(has_record, kafka.partitions)), sink.poll() and sink.stderr.read()


def find_violation(partition):
    missing_changes = list(expected_changes[partition])
    for value in (record.value for record in kafka.partitions[partition]):
        if value["type"] == "resolved":
            is_early = missing_changes and missing_changes[0][0] <= int(value["ts"])
        else:
            change = (int(value["commit_ts"]), value["key"])
            is_early = change in missing_changes[1:]
            if missing_changes[:1] == [change]:
                del missing_changes[0]
        if is_early:
            return f"a {value['type']} record passes {missing_changes[0]} in partition {partition}"
    return missing_changes and f"partition {partition} lacks {missing_changes}"


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), ForgetfulKafka(2)
    kafka.inject_error, faults, expected_changes = inject_error, {}, {}
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka, properties="retry.backoff.ms=10") as sink:
        write_changes()
        write_changes()
        violations = list(filter(None, map(find_violation, range(2))))
    assert violations or kafka.producer_count > 1
    assert any(len(batch.records) > 1 for batch in kafka.batches)
finish(not violations, f"expected every change in order; actual violations: {violations}")
