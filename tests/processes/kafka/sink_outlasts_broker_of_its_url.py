"""After an outage of all brokers, a sink continues although the broker of its URL does not return."""

import time

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, start_sink
from torpor import Client

# Each client of the sink sends a request in this time.
OUTAGE_DURATION_S = 12


class FailingKafka(Kafka):
    failed_brokers = ()

    def _handle_request(self, broker, *arguments):
        if broker in self.failed_brokers:
            raise ConnectionResetError
        return super()._handle_request(broker, *arguments)


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), FailingKafka()
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka):
        assert wait_until(lambda: kafka.list_values("resolved"), 60)
        kafka.failed_brokers = (0, 1)
        commit_ts = client.put("charge", "1")
        time.sleep(OUTAGE_DURATION_S)
        with kafka.lock:
            kafka.failed_brokers, kafka.leaders = (0,), [1]
        is_acknowledged = wait_until(
            lambda: client.list_feeds()[0].shards[0].acknowledged_ts >= commit_ts, 60
        )
finish(is_acknowledged, f"expected: an acknowledgement within 60 s; actual: {is_acknowledged}")
