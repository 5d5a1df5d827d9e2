"""The last record of a key, which compaction keeps, is its latest change, while one sink runs without interruption.

Trigger: one Produce request reaches the partition 25 s late, and meanwhile the placement service is paused for 7 s.
`--control` delays the request as long, and does not pause the service.
"""

import os
import signal
import sys
import time

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, DelayingKafka, start_sink
from torpor import Client

DELAY_S, PAUSE_DURATION_S = 25, 7


def list_changes():
    with kafka.lock:
        return [it["value"] for it in kafka.list_values("change")]


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), DelayingKafka(DELAY_S)
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka) as sink:
        assert wait_until(lambda: kafka.list_values("resolved"), 60)
        client.put("charge", "old")
        assert wait_until(lambda: kafka.has_delayed_request, 60)
        client.put("charge", "new")
        if "--control" not in sys.argv:
            pids = [node["pid"] for node in cluster.list_nodes("placement")]
            for signal_number, duration_s in (
                (signal.SIGSTOP, PAUSE_DURATION_S),
                (signal.SIGCONT, 0),
            ):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(duration_s)
        assert wait_until(lambda: kafka.has_released_request, 60)
        wait_until(lambda: "new" in list_changes(), 60)
        assert sink.poll() is None
values = list_changes()
finish(values[-1] == "new", f"expected: `new` last; actual: {values}")
