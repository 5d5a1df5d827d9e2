"""The last record of a key is its latest change, although the producer fails during a slow request.

Trigger: one Produce request is appended 8 s late, and meanwhile the other partition answers NOT_LEADER_OR_FOLLOWER
and then UNKNOWN_PRODUCER_ID, which is fatal for librdkafka. `--control` injects no error.
"""

import sys
import zlib

from harness import Cluster, finish, wait_until
from support import (
    CLUSTER_OPTIONS,
    NOT_LEADER_OR_FOLLOWER,
    UNKNOWN_PRODUCER_ID,
    DelayingKafka,
    start_sink,
)
from torpor import Client


def list_changes():
    with kafka.lock:
        return [it["value"] for it in kafka.list_values("change") if it["key"] == "charge"]


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), DelayingKafka(8, 2)
    client.create_feed("billing")
    partition = zlib.crc32(b"charge") % 2
    other_key = next(key for key in "abcdefgh" if zlib.crc32(key.encode()) % 2 != partition)
    with start_sink(cluster, "billing", kafka) as sink:
        assert wait_until(lambda: kafka.list_values("resolved"), 60)
        codes = [] if "--control" in sys.argv else [UNKNOWN_PRODUCER_ID, NOT_LEADER_OR_FOLLOWER]
        kafka.inject_error = lambda batch: (
            batch.records[0].key == other_key.encode() and codes and codes.pop()
        )
        # The other partition gets its requests while the first one waits.
        client.commit({"charge": "old", other_key: "other"})
        assert wait_until(lambda: kafka.has_delayed_request, 60)
        client.put("charge", "new")
        assert wait_until(lambda: kafka.has_released_request, 60)
        wait_until(lambda: "new" in list_changes(), 40)
        assert sink.poll() is None and not codes
values = list_changes()
finish(values[-1] == "new", f"expected: `new` last; actual: {values}")
