"""Running feeds must stay fresh through a change of the placement leader, however many they are.

Promise: a silent placement leader is replaced after 300 ms (docs/architecture.md#timestamps), a store runs up to
1,024 feeds (docs/limits.md), and the resolved timestamp lags by at most 3 s (docs/guarantees.md).
Trigger: the nodes are 100 ms apart, 128 unnamed feeds run, and the placement leader is paused.
With `--control`, only 6 feeds run.
"""

import json
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

import delay_proxy
from harness import BINARY, Cluster, enter_network_namespace, finish, wait_until
from support import IS_SHORT, choose_size

FEED_COUNT = 6 if "--control" in sys.argv else choose_size(128, 32)
ROUND_TRIP_S = 0.1
MAX_LAG_S = 3


class Consumer:
    def __init__(self, cluster, zone):
        command = [BINARY, "feed", "--json", "--zone", zone]
        self.process = subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE, text=True)
        self.resolved_time = time.time()
        threading.Thread(target=self.read_events, daemon=True).start()

    def read_events(self):
        for line in self.process.stdout:
            if (event := json.loads(line))["type"] == "resolved":
                self.resolved_time = (int(event["ts"]) >> 18) / 1000


def measure_max_lags(consumers, duration_s):
    lags_s, end_time = [0.0] * len(consumers), time.monotonic() + duration_s
    while time.monotonic() < end_time:
        time.sleep(0.05)
        lags_s = [
            max(lag_s, time.time() - it.resolved_time)
            for lag_s, it in zip(lags_s, consumers, strict=True)
        ]
    return lags_s


def print_expired_requests(member):
    page = urllib.request.urlopen(f"http://{member['http_address']}/metrics").read().decode()
    print(
        member["name"], [line for line in page.splitlines() if "expired" in line and line[0] != "#"]
    )


enter_network_namespace()
set_round_trip = delay_proxy.start_proxy_processes()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as configuration_file:
    print('advertise = "127.0.0.2"', file=configuration_file, flush=True)
    with Cluster(regions=1, options=("--config", configuration_file.name)) as cluster:
        consumers = []
        try:
            for index in range(FEED_COUNT):
                consumers.append(Consumer(cluster, f"zone-{'abc'[index % 3]}"))
                time.sleep(0.05)
            # The delay rises slowly, so that no node suspects another.
            for step in range(1, 11):
                set_round_trip(ROUND_TRIP_S * step / 10)
                time.sleep(0.5)
            steady_lag_s = max(measure_max_lags(consumers, 5))
            members = cluster.run_command("status")[0]["placement"]
            leader_id = next(member["id"] for member in members if member["leader"])
            leader = next(node for node in cluster.list_nodes() if node["id"] == leader_id)
            cluster.control_node("pause", leader)
            if IS_SHORT:
                end_time = time.time() + 2
                finish(
                    wait_until(lambda: all(it.resolved_time > end_time for it in consumers), 60),
                    f"expected: each of {FEED_COUNT} feeds passes the pause",
                )
            lags_s = measure_max_lags(consumers, 20)
            for member in cluster.list_nodes("placement"):
                if member["id"] != leader_id:
                    print_expired_requests(member)
        finally:
            for consumer in consumers:
                consumer.process.kill()
        late_count = sum(lag_s > MAX_LAG_S for lag_s in lags_s)
        finish(
            late_count == 0,
            f"expected: each of {FEED_COUNT} feeds lags by at most {MAX_LAG_S} s; actual: {late_count} lag "
            f"more, and the maximum is {max(lags_s):.1f} s, against {steady_lag_s:.1f} s before the pause",
        )
