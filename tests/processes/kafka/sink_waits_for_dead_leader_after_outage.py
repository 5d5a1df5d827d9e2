"""An offset query leaves a failed leader once its partition has a new one, instead of waiting for its timeout.

Broker 0 answers no offset query, so their timeouts are 5, 10 and 20 s. Broker 1 takes over at the start of the third.
"""

import queue
import time

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, LIST_OFFSETS, Kafka, start_sink
from torpor import Client

MAX_DELAY_S = 14


class FailingKafka(Kafka):
    has_failed = has_new_query = False

    def _handle_request(self, broker, api_key, version, request):
        if api_key == LIST_OFFSETS and self.has_failed:
            if broker == 0:
                return query_times.put(time.monotonic())
            self.has_new_query = True
        return super()._handle_request(broker, api_key, version, request)


query_times = queue.Queue()
with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), FailingKafka()
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka):
        assert wait_until(lambda: len(kafka.list_values("resolved")) > 2, 60)
        kafka.has_failed = True
        first_time = query_times.get(timeout=60)
        while query_times.get(timeout=60) < first_time + 14:
            pass
        # The sink reads the partition's leader at the start of the query.
        time.sleep(2)
        kafka.leaders = [1]
        is_prompt = wait_until(lambda: kafka.has_new_query, MAX_DELAY_S)
        commit_ts = client.put("charge", "1")
        assert wait_until(lambda: int(kafka.list_values("resolved")[-1]["ts"]) >= commit_ts, 60)
finish(
    is_prompt, f"expected: a query at the new leader within {MAX_DELAY_S} s; actual: {is_prompt}"
)
