"""A commit over 3,000 regions succeeds for a waiting gRPC caller whose round trip is 1.3 s.

The stores are 80 ms apart. --control gives the caller a round trip of 0.3 s.
"""

import sys
import tempfile
import time

import grpc
from delay_proxy import round_trips_s, start_proxy
from grpc_caller import commit_writes, create_stub
from harness import Cluster, enter_network_namespace, finish, format_key

REGION_COUNT = 3000
enter_network_namespace()
start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config_file:
    config_file.write('advertise = "127.0.0.2"\n')
    config_file.flush()
    with Cluster(
        3, REGION_COUNT, ("--memory", "256MB", "--workers", "1", "--config", config_file.name)
    ):
        stub = create_stub("127.0.0.2:7400")
        writes = {format_key(index, "x"): b"1" for index in range(REGION_COUNT)}
        commit_writes(stub, writes, timeout_s=36)
        round_trips_s.update(client=0.3 if "--control" in sys.argv else 1.3, peer=0.08)
        time.sleep(1)
        start_time, outcome = time.monotonic(), "committed"
        try:
            commit_writes(stub, writes, timeout_s=36)
        except grpc.RpcError as error:
            outcome = error.details()
        duration_s = time.monotonic() - start_time
finish(outcome == "committed", f"expected committed, actual after {duration_s:.1f} s: {outcome}")
