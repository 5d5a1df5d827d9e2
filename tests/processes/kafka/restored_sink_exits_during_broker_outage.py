"""A sink of a restored feed waits through an outage of the brokers while it checks its topic.

Each fault is an error that librdkafka does not retry, and lasts 8 s.
The last case has no fault, but a record of another producer, whose header name is not UTF-8. `--control` injects nothing.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster, enter_network_namespace, finish, wait_until
from support import CLUSTER_OPTIONS, LIST_OFFSETS, Kafka, Record, run_sink, start_sink
from torpor import Client

REPLICA_NOT_AVAILABLE, KAFKA_STORAGE_ERROR, FAULT_DURATION_S = 9, 56, 8
SINK_TIMEOUT_S = 45
CASE_NAMES = ["storage-error", "replica-not-available", "foreign-header"]


class FailingKafka(Kafka):
    """Answers ListOffsets with `offset_error` for `FAULT_DURATION_S` from the first such request."""

    offset_error, fault_end_time = 0, None

    def _handle_request(self, broker, api_key, version, request):
        if api_key == LIST_OFFSETS and self.offset_error:
            self.fault_end_time = self.fault_end_time or time.time() + FAULT_DURATION_S
            self.topic_error = self.offset_error if time.time() < self.fault_end_time else 0
        body = super()._handle_request(broker, api_key, version, request)
        self.topic_error = 0
        return body


def inject_fault(name, kafka):
    if name == "storage-error":
        kafka.offset_error = KAFKA_STORAGE_ERROR
    elif name == "replica-not-available":
        kafka.offset_error = REPLICA_NOT_AVAILABLE
    else:
        kafka.partitions[0].append(
            Record(b"other", {"producer": "other"}, {b"caf\xe9": b"1"}, int(time.time() * 1000))
        )


enter_network_namespace()
topics, backup_directory, failures = (
    {name: FailingKafka() for name in CASE_NAMES},
    Path(tempfile.mkdtemp()),
    [],
)
try:
    with Cluster(3, 1, CLUSTER_OPTIONS) as source:
        client = Client(source.env["TORPOR_ENDPOINTS"], timeout=60)
        for name in CASE_NAMES:
            client.create_feed(name)
        last_ts = client.put("charge/1", "1200")
        for name, kafka in topics.items():
            status, errors = run_sink(source, name, kafka, "--until", last_ts, "--timeout", "60s")
            assert status == 0, errors
        source.run_command("backup", backup_directory / "backup", "--timeout", "60s")
    with Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target:
        target.run_command("restore", backup_directory / "backup", "--timeout", "60s")
        until_ts = Client(target.env["TORPOR_ENDPOINTS"], timeout=60).put("charge/2", "1")
        for name, kafka in topics.items():
            if "--control" not in sys.argv:
                inject_fault(name, kafka)
            with start_sink(
                target, name, kafka, "--until", until_ts, "--timeout", "60s"
            ) as process:
                wait_until(lambda: process.poll() is not None, SINK_TIMEOUT_S)
            status, errors = process.wait(), process.stderr.read()
            print(f"{name}: status {status}: {' | '.join(errors.splitlines())[:400]}", flush=True)
            if status != 0:
                failures.append(name)
finally:
    shutil.rmtree(backup_directory)
finish(
    not failures, f"expected: status 0 in {len(CASE_NAMES)} cases; actual: failures in {failures}"
)
