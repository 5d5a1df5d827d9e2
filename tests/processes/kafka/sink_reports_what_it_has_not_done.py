"""A refused sink fences nobody, and one that a signal stops before `--until` fails."""

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, NOT_LEADER_OR_FOLLOWER, Kafka, run_sink, start_sink
from torpor import Client

with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    cluster.run_command("feed", "create", "whole", "--shards", 2, "--shard-by", "transaction")
    client.create_feed("billing")
    until_ts = client.put("charge/1", "1200")

    kafka.inject_error = lambda batch: NOT_LEADER_OR_FOLLOWER
    with start_sink(cluster, "billing", kafka, "--until", until_ts) as sink:
        assert wait_until(lambda: kafka.batches, 60), "the sink has sent no record"
        sink.terminate()
        signal_status = sink.wait(60)

    events = cluster.run_command("feed", "--name", "whole", "--shard", 0, "--until", until_ts)
    status, errors = run_sink(cluster, "whole", kafka, "--shard", 0)
    assert status == 1 and "--shard-by key" in errors, errors
    acknowledgement = ("feed", "ack", "whole", events[-1]["checkpoint"])
    is_fenced = cluster.run_command(*acknowledgement, check=False) is None
finish(
    signal_status != 0 and not is_fenced,
    f"expected a failure at the signal, and no fence; actual {signal_status=}, {is_fenced=}",
)
