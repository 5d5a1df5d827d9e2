"""The last record of a key, which compaction keeps, is its latest change.

Trigger: a sink is killed while its Produce request is 12 s late, and another one continues. `--control` keeps
the first sink.
"""

import contextlib
import sys

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, DelayingKafka, start_sink
from torpor import Client

DELAY_S = 12


def list_changes():
    with kafka.lock:
        return [it["value"] for it in kafka.list_values("change")]


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster, contextlib.ExitStack() as sinks:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), DelayingKafka(DELAY_S)
    client.create_feed("billing")
    sink = sinks.enter_context(start_sink(cluster, "billing", kafka))
    assert wait_until(lambda: kafka.list_values("resolved"), 60)
    client.put("charge", "old")
    assert wait_until(lambda: kafka.has_delayed_request, 60)
    client.put("charge", "new")
    if "--control" not in sys.argv:
        sink.kill()
        sinks.enter_context(start_sink(cluster, "billing", kafka))
    assert wait_until(lambda: kafka.has_released_request and "new" in list_changes(), 60)
values = list_changes()
finish(values[-1] == "new", f"expected: `new` last; actual: {values}")
