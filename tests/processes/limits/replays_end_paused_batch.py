"""A Batch stream that pauses with 12 MB of results survives two replays of large values.

With --control, no replay runs.
"""

import subprocess
import time

import grpc
from harness import BINARY
from support import IS_CONTROL, Cluster, finish, pb

REGION_COUNT, GET_COUNT = 24, 12

cluster = Cluster(memory="512MB")
cluster.options[cluster.options.index("--workers") + 1] = "8"
with cluster:
    stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    for index in range(1, REGION_COUNT):
        cluster.run_command("split", f"k{index:02}").check_returncode()
    start_ts = stub.GetTimestamp(pb.GetTimestampRequest()).timestamp
    for round_index in range(4):
        for index in range(REGION_COUNT):
            request = pb.PutRequest(key=b"k%02d/%d" % (index, round_index), value=b"x" * 1_000_000)
            end_ts = stub.Put(request, timeout=30).commit_ts
    operations = [pb.Operation(get=pb.GetRequest(key=b"k00/0"))] * GET_COUNT
    call = stub.Batch(iter([pb.BatchRequest(operations=operations)]))
    time.sleep(11)
    command = [BINARY, "feed", "--zone", cluster.list_nodes("store")[0]["zone"]]
    command += ["--from", str(start_ts), "--until", str(end_ts)]
    for _ in range(0 if IS_CONTROL else 2):
        cluster.children.append(
            subprocess.Popen(command, env=cluster.env, stdout=subprocess.DEVNULL)
        )
    time.sleep(4)
    try:
        actual = sum(len(response.results) for response in call)
    except grpc.RpcError as error:
        actual = error.details()
    finish(actual != GET_COUNT, f"{GET_COUNT} results", actual)
