"""The last record of a key is its latest change, although the sink replaces a client that has given up a request.

Trigger: a Produce request loses its connection, and the broker refuses its repetitions until the client is replaced. The
broker appends the first copy after the next client's records. `--control` refuses nothing, so the client stays.
"""

import sys

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, NOT_LEADER_OR_FOLLOWER, PRODUCE, Kafka, start_sink
from torpor import Client


class DisconnectingKafka(Kafka):
    """Closes the connection of the first request with the value `old`, and keeps its batch."""

    held_batch = None

    def _handle_request(self, broker, api_key, version, request):
        if api_key == PRODUCE and b'"old"' in request.getvalue() and not self.held_batch:
            self.held_batch = request.read_batch()
            raise ConnectionResetError
        return super()._handle_request(broker, api_key, version, request)

    def append_held_batch(self):
        with self.lock:
            self._append_batch(self.leaders[0], self.held_batch)


def refuse_first_producer(batch):
    is_first = kafka.held_batch and batch.producer_id == kafka.held_batch.producer_id
    return is_first and NOT_LEADER_OR_FOLLOWER


def list_changes():
    with kafka.lock:
        return [it["value"] for it in kafka.list_values("change")]


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), DisconnectingKafka()
    if "--control" not in sys.argv:
        kafka.inject_error = refuse_first_producer
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka):
        assert wait_until(lambda: kafka.list_values("resolved"), 60)
        client.put("charge", "old")
        assert wait_until(lambda: kafka.held_batch, 60)
        client.put("charge", "new")
        assert wait_until(lambda: "new" in list_changes(), 90)
        kafka.append_held_batch()
values = list_changes()
finish(values[-1] == "new", f"expected: `new` last; actual: {values}")
