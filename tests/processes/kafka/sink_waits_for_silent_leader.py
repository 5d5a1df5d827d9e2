"""A sink follows a partition's new leader, also if the previous one has lost power and closes no connection.

Trigger: the packets of broker 0 are dropped, and broker 1 is elected 9 s later. `--control` resets its connections instead.
"""

import subprocess
import sys
import time

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, start_sink
from torpor import Client

VERDICT, MAX_DELAY_S = "reject with tcp reset" if "--control" in sys.argv else "drop", 20

with Cluster(3, 1, CLUSTER_OPTIONS) as cluster:
    client, kafka = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), Kafka(1)
    client.create_feed("billing")
    with start_sink(cluster, "billing", kafka, "--resolved-interval", "1s") as sink:
        assert wait_until(lambda: len(kafka.list_values("resolved")) > 2, 60)
        time.sleep(0.4)
        chain = f"type filter hook input priority 0; tcp dport {kafka.ports[0]} {VERDICT};"
        table = f"table inet faults {{ chain input {{ {chain} }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        time.sleep(9)
        with kafka.lock:
            kafka.leaders = [1]
        start_time, commit_ts = time.time(), client.put("charge", "1")
        wait_until(
            lambda: client.list_feeds()[0].shards[0].acknowledged_ts >= commit_ts, MAX_DELAY_S + 1
        )
        delay_s = time.time() - start_time
finish(
    delay_s <= MAX_DELAY_S,
    f"expected: an acknowledgement within {MAX_DELAY_S} s of the election; actual: {delay_s:.0f} s or more",
)
