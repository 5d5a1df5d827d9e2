"""`import` and `delete --prefix` pass a value of 1 MB that is overwritten without a pause.

No fault. --control writes 100 bytes.
"""

import contextlib
import random
import subprocess
import sys
import threading
import time

import grpc
from grpc_caller import commit_writes, create_stub
from harness import BINARY, Cluster, finish

VALUE = b"x" * (100 if "--control" in sys.argv else 1_000_000)
WRITER_COUNT, TIMEOUT_S = 4, 30
write_times = []


def overwrite_key(endpoints):
    stub = create_stub(random.choice(endpoints))
    while not stop_event.is_set():
        with contextlib.suppress(grpc.RpcError):
            commit_writes(stub, {"k/5": VALUE})
            write_times.append(time.time())


stop_event, exit_statuses = threading.Event(), []
with Cluster(3, 1, ("--memory", "512MB", "--workers", "1")) as cluster:
    endpoints = cluster.read_manifest()["endpoints"]
    writers = [
        threading.Thread(target=overwrite_key, args=(endpoints,)) for _ in range(WRITER_COUNT)
    ]
    [writer.start() for writer in writers]
    # The deletion reaches k/5 last, when its history since the start is long.
    rows = "key,value\nk/5,v\n" + "".join(f"k/0{index},v\n" for index in range(100_000))
    time.sleep(1)
    for arguments in [("import", "-"), ("delete", "--prefix", "k/", "--yes")]:
        start_time, command = time.time(), ["timeout", str(TIMEOUT_S), BINARY, *arguments]
        exit_statuses.append(
            subprocess.run(command, env=cluster.env, input=rows.encode()).returncode
        )
        write_count = sum(write_time > start_time for write_time in write_times)
        print(f"{arguments[0]}: {time.time() - start_time:.1f} s beside {write_count} writes")
    stop_event.set()
    [writer.join() for writer in writers]
finish(exit_statuses == [0, 0], f"expected the exit statuses [0, 0]; actual {exit_statuses}")
