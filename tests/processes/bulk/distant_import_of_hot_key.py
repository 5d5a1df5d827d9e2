"""`import` and `delete --prefix` with a round trip of 250 ms pass a key that is being overwritten.

No fault. --control uses 2 ms.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading

import grpc
from delay_proxy import round_trips_s, start_proxy
from grpc_caller import commit_writes, create_stub
from harness import BINARY, Cluster, enter_network_namespace, finish

ROUND_TRIP_S = 0.002 if "--control" in sys.argv else float(os.environ.get("ROUND_TRIP_S", 0.25))
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 90))


def overwrite_key():
    stub = create_stub("127.0.0.1:7400")
    while not stop_event.wait(0.01):
        with contextlib.suppress(grpc.RpcError):
            commit_writes(stub, {"k/00005": b"x"})


enter_network_namespace()
round_trips_s["client"] = ROUND_TRIP_S
start_proxy()
stop_event = threading.Event()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config, contextlib.ExitStack() as stack:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    options = ("--memory", "256MB", "--workers", "1", "--config", config.name)
    cluster = stack.enter_context(Cluster(3, 1, options))
    cluster.run_command("put", "k/00005", "x")
    writer_thread, exit_statuses = threading.Thread(target=overwrite_key), []
    writer_thread.start()
    for arguments in [("import", "-"), ("delete", "--prefix", "k/", "--yes")]:
        command = [BINARY, *arguments, "--endpoints", "127.0.0.2:7400", "--timeout", "60s"]
        rows = b"key,value\nk/00004,v\nk/00005,v\n"
        exit_statuses.append(
            subprocess.run(["timeout", str(TIMEOUT_S), *command], input=rows).returncode
        )
    stop_event.set()
    writer_thread.join()
finish(exit_statuses == [0, 0], f"expected the exit statuses [0, 0]; actual {exit_statuses}")
