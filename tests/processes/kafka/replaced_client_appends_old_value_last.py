"""The last record of a key, which compaction keeps, is its latest change, while one sink runs without interruption.

Trigger: one Produce request reaches the partition 25 s late, while other connections work. `--control` delays it by 5 s.
"""

import sys

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, DelayingKafka, start_sink
from torpor import Client

DELAY_S = 5 if "--control" in sys.argv else 25


def list_changes():
    with kafka.lock:
        return [it["value"] for it in kafka.list_values("change")]


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), DelayingKafka(DELAY_S)
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka):
        assert wait_until(lambda: kafka.list_values("resolved"), 60)
        client.put("charge", "old")
        assert wait_until(lambda: kafka.has_delayed_request, 60)
        client.put("charge", "new")
        assert wait_until(lambda: kafka.has_released_request, 60)
        wait_until(lambda: "new" in list_changes(), 60)
values = list_changes()
finish(values[-1] == "new", f"expected: `new` last; actual: {values}")
