"""A sink of a restored feed follows the new leader of a partition, if the old one is dead when it checks the topic.

librdkafka takes the leader from its metadata cache, which a local timeout does not refresh.
The metadata names the dead leader for 8 s, and then only the other broker. `--control` completes that failover before
the sink starts.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster, enter_network_namespace, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, run_sink, start_sink
from torpor import Client

FAILOVER_S, CLOSED_PORT, WAIT_S = 0 if "--control" in sys.argv else 8, 9, 90

enter_network_namespace()
kafka, backup_directory = Kafka(), Path(tempfile.mkdtemp())
try:
    with Cluster(3, 1, CLUSTER_OPTIONS) as source:
        client = Client(source.env["TORPOR_ENDPOINTS"], timeout=60)
        client.create_feed("billing")
        status, errors = run_sink(
            source, "billing", kafka, "--until", client.put("charge/1", "1200"), "--timeout", "60s"
        )
        assert status == 0, errors
        source.run_command("backup", backup_directory / "backup", "--timeout", "60s")
    with Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target:
        target.run_command("restore", backup_directory / "backup", "--timeout", "60s")
        until_ts = Client(target.env["TORPOR_ENDPOINTS"], timeout=60).put("charge/2", "1")
        live_port = kafka.ports[0]
        if FAILOVER_S:
            kafka.leaders, kafka.ports = [1], [live_port, CLOSED_PORT]
        with start_sink(
            target, "billing", kafka, "--until", until_ts, "--timeout", "60s"
        ) as process:
            time.sleep(FAILOVER_S)
            with kafka.lock:
                kafka.leaders, kafka.ports = [0], [live_port]
            start_time = time.monotonic()
            has_exited = wait_until(lambda: process.poll() is not None, WAIT_S)
            delay_s = time.monotonic() - start_time
        print(*process.stderr.read().splitlines()[-3:], sep="\n")
finally:
    shutil.rmtree(backup_directory)
actual = (
    f"status {process.returncode} after {delay_s:.0f} s"
    if has_exited
    else f"still waiting after {WAIT_S} s"
)
finish(
    has_exited and process.returncode == 0 and delay_s <= 90,
    f"expected: status 0 within 90 s of the failover; actual: {actual}",
)
