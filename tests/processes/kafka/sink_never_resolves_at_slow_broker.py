"""A sink acknowledges its checkpoints at a broker that needs 3 s for each `ListOffsets`. `--control` needs 1 s."""

import sys
import time

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, LIST_OFFSETS, Kafka, start_sink
from torpor import Client

REQUEST_DURATION_S, TIMEOUT_S = 1 if "--control" in sys.argv else 3, 90


class SlowKafka(Kafka):
    def _handle_request(self, broker, api_key, *arguments):
        # Each connection has its own thread, so only the requests of one connection wait for each other.
        self.lock.release()
        time.sleep(REQUEST_DURATION_S * (api_key == LIST_OFFSETS))
        self.lock.acquire()
        return super()._handle_request(broker, api_key, *arguments)


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), SlowKafka()
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka) as sink:
        commit_ts = client.put("charge", "1")
        is_acknowledged = wait_until(
            lambda: client.list_feeds()[0].shards[0].acknowledged_ts >= commit_ts, TIMEOUT_S
        )
    errors = sink.stderr.read()
finish(
    is_acknowledged,
    f"expected: an acknowledgement within {TIMEOUT_S} s; actual: {is_acknowledged}, {errors[-120:]!r}",
)
