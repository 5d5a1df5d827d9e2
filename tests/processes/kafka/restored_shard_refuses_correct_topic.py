"""Each shard's sink of a restored feed continues a topic whose only later changes are expiries of restored rows.

Trigger: 1,500 restored rows expire in both clusters. The old sinks then stop, and the sinks of two shards start on the
new cluster, one after the other. With `--control`, 100 rows expire.
"""

import sys
import time

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, run_sink
from torpor import Client

ROW_COUNT = 100 if "--control" in sys.argv else 1500

with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    clients = [Client(it.env["TORPOR_ENDPOINTS"], timeout=60) for it in (source, target)]
    kafka = Kafka()
    source.run_command(
        "feed", "create", "billing", "--prefix=session/", "--shards", "2", "--shard-by", "key"
    )

    def run_sinks(cluster, until_ts):
        return [
            run_sink(cluster, "billing", kafka, "--shard", it, "--until", until_ts) for it in (0, 1)
        ]

    expiry_ms = int(time.time() * 1000) + 12_000
    rows = "".join(
        f'{{"key":"session/{it}","value":"1","expires_at_ms":{expiry_ms}}}\n'
        for it in range(ROW_COUNT)
    )
    (source.directory / "rows.jsonl").write_text(rows)
    source.run_command("import", source.directory / "rows.jsonl")
    assert [it[0] for it in run_sinks(source, clients[0].put("other", "1"))] == [0, 0]
    source.run_command("backup", source.directory / "backup")
    target.run_command("restore", source.directory / "backup")

    def deliver_expiries():
        assert [it[0] for it in run_sinks(source, clients[0].put("other", "1"))] == [0, 0]
        deletes = (it for it in kafka.list_values("change") if it["value"] is None)
        return len({it["key"] for it in deletes}) == ROW_COUNT

    assert wait_until(lambda: not any(list(it.scan(prefix="session/")) for it in clients), 60)
    time.sleep(1)
    assert wait_until(deliver_expiries, 60)
    results = run_sinks(target, clients[1].put("other", "2"))
finish([it[0] for it in results] == [0, 0], f"expected: both sinks exit with 0; actual: {results}")
