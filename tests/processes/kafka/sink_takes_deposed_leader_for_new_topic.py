"""A sink outlasts a deposed leader that is cut off from the other brokers, but not from its clients.

Broker 0 keeps its old records, and reports itself as the leader while the sink replaces its producer. Broker 1 has
acknowledged later records. In a second topic, those are really lost, and the sink exits.
"""

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, FETCH, LIST_OFFSETS, METADATA, Kafka, start_sink
from torpor import Client

# Two reads of the topic have two requests each.
LOW_ANSWER_COUNT = 4


class CutKafka(Kafka):
    old_partitions, low_answer_count = None, 0

    def _handle_request(self, broker, api_key, version, request):
        if not self.old_partitions or api_key not in (METADATA, LIST_OFFSETS, FETCH):
            return super()._handle_request(broker, api_key, version, request)
        self.low_answer_count += api_key == LIST_OFFSETS
        state = self.leaders, self.partitions
        self.leaders, self.partitions = [0], self.old_partitions
        try:
            return super()._handle_request(broker, api_key, version, request)
        finally:
            self.leaders, self.partitions = state


def run_cut(name, loses_records):
    """Returns the exit status of the sink, or `None` if it has acknowledged a change after the cut."""
    kafka = CutKafka()
    client.create_feed(name)
    with start_sink(cluster, name, kafka) as sink:
        assert wait_until(lambda: len(kafka.list_values("resolved")) > 3, 60)
        with kafka.lock:
            kafka.old_partitions, kafka.leaders = [kafka.partitions[0][:1]], [1]
        assert wait_until(
            lambda: sink.poll() is not None or kafka.low_answer_count >= LOW_ANSWER_COUNT, 60
        )
        with kafka.lock:
            if loses_records:
                kafka.partitions, kafka.producer_states = [[]], {}
            kafka.old_partitions = None
        commit_ts = client.put("charge", "1")

        def is_acknowledged():
            feed = next(it for it in client.list_feeds() if it.name == name)
            return feed.shards[0].acknowledged_ts >= commit_ts

        assert wait_until(lambda: sink.poll() is not None or is_acknowledged(), 60)
        return sink.poll()


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    statuses = [run_cut("complete", loses_records=False), run_cut("lost", loses_records=True)]
finish(statuses == [None, 1], f"expected: exit statuses [None, 1]; actual: {statuses}")
