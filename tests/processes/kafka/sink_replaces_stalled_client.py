"""A sink replaces a client whose batch is refused without end, also if the broker of its URL has failed.

librdkafka can send a partition to its previous leader for ever. Here the leader refuses the first producer instead.
"""

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, NOT_LEADER_OR_FOLLOWER, Kafka, start_sink
from torpor import Client


class FailingKafka(Kafka):
    failed_broker = None

    def _handle_request(self, broker, *arguments):
        if broker == self.failed_broker:
            raise ConnectionResetError
        return super()._handle_request(broker, *arguments)


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), FailingKafka()
    kafka.leaders = [1]
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka):
        assert wait_until(lambda: kafka.list_values("resolved"), 60)
        with kafka.lock:
            stalled_id, kafka.failed_broker = kafka.batches[-1].producer_id, 0
            kafka.inject_error = lambda it: it.producer_id == stalled_id and NOT_LEADER_OR_FOLLOWER
        client.put("charge/1", "1200")
        is_delivered = wait_until(lambda: kafka.list_values("change"), 60)
finish(is_delivered, f"expected: the change within 60 s; actual: {kafka.list_values('change')}")
