"""Promise: a store below its capacity refuses nothing, even after a short pause.

Trigger: 1,000 clients send 18,000 operations a second to three stores of one core. Single stores pause
for 0.35 to 0.8 s, and then all three for 0.35 s. Packets have no added cost. A light client must get
no error, and the others at most 0.1%, since hot keys can refuse a few transactions.
"""

import signal
import time

from harness import finish
from overload_cluster import LightClient, Load, run_cluster
from stress.support import signal_nodes

RATE = 18_000
OPTIONS = ["--rate", RATE, "--duration", "170s"]

with (
    run_cluster(packet_cost_us=0) as cluster,
    LightClient(cluster) as light_client,
    Load(cluster, "seed = 1", *OPTIONS, clients=1000, timeout_s=10) as load,
):
    time.sleep(2)
    stores, start_index = cluster.list_nodes("store"), len(load.samples)
    light_client.start_measurement()
    pauses = [([stores[index % 3]], pause_s) for index, pause_s in enumerate([0.35, 0.5, 0.8] * 2)]
    for nodes, pause_s in [*pauses, (stores, 0.35)]:
        signal_nodes(nodes, signal.SIGSTOP)
        time.sleep(pause_s)
        signal_nodes(nodes, signal.SIGCONT)
        time.sleep(2)
    time.sleep(2)
    light_error_count, description = light_client.finish_measurement()
samples = load.samples[start_index:]
error_count, total = sum(sample.errors for sample in samples), RATE * len(samples)
finish(
    light_error_count == 0 and error_count <= total / 1000,
    f"expected: no error of the light client, and at most {total // 1000} of the others; actual:"
    f" {description}, and {error_count:.0f} of {total};"
    f" lag {max(sample.lag_s for sample in samples):.1f} s",
)
