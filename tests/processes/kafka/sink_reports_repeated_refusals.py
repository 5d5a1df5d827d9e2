"""A sink whose batch keeps getting NOT_ENOUGH_REPLICAS says so, and delivers it once that ends."""

import threading

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, start_sink
from torpor import Client

NOT_ENOUGH_REPLICAS = 19

with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka, lines = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka(2), []
    kafka.inject_error = lambda batch: NOT_ENOUGH_REPLICAS
    client.create_feed("billing")
    client.put("charge/1", "100")
    with start_sink(cluster, "billing", kafka) as sink:
        threading.Thread(target=lambda: lines.extend(sink.stderr), daemon=True).start()
        has_notice = wait_until(lambda: any("no acknowledgement for" in it for it in lines), 90)
        kafka.inject_error = lambda batch: None
        has_change = wait_until(lambda: kafka.list_values("change"), 90)
finish(
    has_notice and has_change,
    f"expected a notice and then the change; actual {lines[:2]} and {kafka.list_values('change')}",
)
