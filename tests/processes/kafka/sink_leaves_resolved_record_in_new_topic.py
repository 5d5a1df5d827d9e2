"""A sink whose topic is created again with 2 partitions instead of 4 commits no resolved record to the new topic.

After `feed seek` and a restart, the documented consumer would wait for 4 partitions for good, and the earlier
changes would follow that record. --control stops the sink before the topic is deleted.
The topic is replaced while a request with a resolved record is on its way.
"""

import sys

import support
from harness import Cluster, finish, wait_until
from torpor import Client


def replace_topic():
    kafka.partitions, kafka.leaders, kafka.producer_states = [[], []], kafka.leaders[:2], {}
    kafka.inject_error = lambda batch: batch.partition >= 2 and support.UNKNOWN_TOPIC_OR_PARTITION


def replace_topic_before_resolved_record(batch):
    if batch.partition == 0 and batch.records[-1].value["type"] == "resolved":
        replace_topic()


with Cluster(3, 1, support.CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), support.Kafka(4)
    start_ts = client.create_feed("billing").created_ts
    with support.start_sink(cluster, "billing", kafka) as sink:
        for index in range(20):
            client.put(f"charge/{index}", "100")
        assert wait_until(lambda: len(kafka.list_values("change")) >= 20, 60)
        if "--control" in sys.argv:
            sink.terminate()
            sink.wait()
            replace_topic()
        else:
            kafka.inject_error = replace_topic_before_resolved_record
        assert wait_until(lambda: sink.poll() is not None, 120), "the sink has not exited"
        print(sink.stderr.read()[-250:])
    client.seek_feed("billing", start_ts)
    status, errors = support.run_sink(cluster, "billing", kafka, "--until", client.put("end", "1"))
    assert status == 0, errors
late_count = partition_count = 0
for records in kafka.list_committed():
    resolved_ts = 0
    for record in records:
        resolved_ts = max(resolved_ts, int(record.value.get("ts", 0)))
        partition_count = max(partition_count, record.value.get("partition_count", 0))
        late_count += (
            record.value["type"] == "change" and int(record.value["commit_ts"]) <= resolved_ts
        )
finish(
    partition_count == 2 and late_count == 0,
    f"expected a highest partition_count of 2, and no change after its resolved record; "
    f"actual {partition_count}, and {late_count} such changes",
)
