"""Without transactions, a killed sink's late record has a lower epoch than its successor's, and the next sink continues."""

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, DelayingKafka, run_sink, start_sink
from torpor import Client

DELAY_S, PROPERTIES = 12, "transactional.id="


def deliver_change(value):
    status, errors = run_sink(
        cluster, "billing", kafka, "--until", client.put("charge", value), properties=PROPERTIES
    )
    assert status == 0, errors


with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), DelayingKafka(DELAY_S)
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka, properties=PROPERTIES):
        assert wait_until(lambda: kafka.list_values("resolved"), 60)
        client.put("charge", "old")
        assert wait_until(lambda: kafka.has_delayed_request, 60)
    deliver_change("new")
    assert wait_until(
        lambda: [it["value"] for it in kafka.list_values("change")].count("old") == 2, 60
    )
    deliver_change("last")
assert list(kafka.transactions) == [b""], "the sink has a transactional ID"
actual, max_epoch = [], 0
for record in kafka.partitions[0]:
    epoch = int(record.headers[b"torpor-epoch"].removeprefix(b"billing/0/"))
    max_epoch = max(max_epoch, epoch)
    if record.value["type"] == "change" and epoch == max_epoch:
        actual.append(record.value["value"])
expected = ["old", "new", "last"]
finish(actual[-3:] == expected, f"expected: {expected}; actual: {actual}")
