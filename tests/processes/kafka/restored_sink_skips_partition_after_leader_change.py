"""A sink of a restored feed refuses a topic with a lost change, also if the partition's leader has just been elected.

`rd_kafka_query_watermark_offsets` pipelines two ListOffsets requests. If the first is refused, the second succeeds, and
both responses are dequeued together, it returns success with low == high. That looks like an empty partition.

For each feed, the mock broker answers one request for the earliest offset with NOT_LEADER_OR_FOLLOWER, and writes that
response together with the next one. `--control` refuses no request.
"""

import contextlib
import shutil
import struct
import sys
import tempfile
from pathlib import Path

from harness import Cluster, enter_network_namespace, finish
from support import CLUSTER_OPTIONS, LIST_OFFSETS, NOT_LEADER_OR_FOLLOWER, Kafka, Reader, run_sink
from torpor import Client

FEED_NAMES, EARLIEST_OFFSET = [f"billing{index}" for index in range(5)], -2


class ElectingKafka(Kafka):
    refusal_count = 0

    def _serve_connection(self, broker, connection):
        output = b""
        with contextlib.suppress(OSError), connection, connection.makefile("rb") as stream:
            while len(prefix := stream.read(4)) == 4:
                data = stream.read(int.from_bytes(prefix, "big"))
                request = Reader(data)
                api_key, version, correlation_id = request.read_numbers("hhi")
                request.read_string()
                with self.lock:
                    is_earliest = api_key == LIST_OFFSETS and data.endswith(
                        struct.pack(">q", EARLIEST_OFFSET)
                    )
                    is_refused = is_earliest and self.refusal_count > 0
                    self.refusal_count -= is_refused
                    self.topic_error = NOT_LEADER_OR_FOLLOWER if is_refused else 0
                    body = self._handle_request(broker, api_key, version, request)
                    self.topic_error = 0
                output += struct.pack(">ii", len(body) + 4, correlation_id) + body
                if not is_refused:
                    connection.sendall(output)
                    output = b""


def deliver_feeds(cluster, until_ts):
    for name, kafka in topics.items():
        status, errors = run_sink(cluster, name, kafka, "--until", until_ts, "--timeout", "60s")
        assert status == 0, errors


enter_network_namespace()
topics, backup_directory = {name: ElectingKafka() for name in FEED_NAMES}, Path(tempfile.mkdtemp())
try:
    with Cluster(3, 1, CLUSTER_OPTIONS) as source:
        client = Client(source.env["TORPOR_ENDPOINTS"], timeout=60)
        for name in FEED_NAMES:
            client.create_feed(name)
        deliver_feeds(source, client.put("charge/1", "1200"))
        source.run_command("backup", backup_directory / "backup", "--timeout", "60s")
        deliver_feeds(source, client.put("charge/1", "300"))
    with Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target:
        target.run_command("restore", backup_directory / "backup", "--timeout", "60s")
        client = Client(target.env["TORPOR_ENDPOINTS"], timeout=60)
        until_ts, restored_value, continued_count = (
            client.put("other", "1"),
            client.get("charge/1").decode(),
            0,
        )
        for name, kafka in topics.items():
            kafka.refusal_count = 0 if "--control" in sys.argv else 1
            status, errors = run_sink(target, name, kafka, "--until", until_ts, "--timeout", "60s")
            assert status == 0 or "has changes that this cluster lacks" in errors, errors
            topic_value = [
                it["value"] for it in kafka.list_values("change") if it["key"] == "charge/1"
            ][-1]
            print(
                f"{name}: status {status}, {len(kafka.fetch_offsets)} fetches, topic {topic_value}, cluster {restored_value}"
            )
            continued_count += status == 0
finally:
    shutil.rmtree(backup_directory)
finish(
    continued_count == 0,
    f"expected: every sink refuses its topic; actual: {continued_count} of {len(topics)} continued with status 0",
)
