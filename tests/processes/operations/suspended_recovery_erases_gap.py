"""A `recover` that is suspended before its last write of the stores' gaps erases no later gap.

The command blocks on its output while another recovery completes. `--control` kills it instead of resuming it.
"""

import fcntl
import os
import time

import grpc
from grpc_caller import create_stub
from support import IS_CONTROL, Cluster, report_result, wait_until
from torpor.v1.torpor_pb2 import CommitRequest, MultiGetRequest

with Cluster() as cluster:
    stores, members = (
        [cluster[name] for name in names] for names in (("a1", "b1", "c1"), ("pa", "pb", "pc"))
    )
    cluster.run_command("put", "key", "value", check=True)
    stub = create_stub(stores[0].address)
    read_ts = stub.MultiGet(MultiGetRequest(keys=[b"key"]), timeout=30).read_ts
    for member in members:
        member.delete_data()
    for member in members:
        member.start_process()
    arguments = ["recover", "--placement", ",".join(member.address for member in members)]
    arguments += ["--yes", "--json", "--timeout", "30s"]

    # Its first line follows the restart of the stores.
    pipe_reader, pipe_writer = os.pipe()
    pipe_bytes = fcntl.fcntl(pipe_writer, fcntl.F_GETPIPE_SZ)
    os.write(pipe_writer, bytes(pipe_bytes))
    suspended = cluster.start_command(*arguments, stdout=pipe_writer)
    wait_until(
        lambda: all("restarting for the recovery" in it.log_path.read_text() for it in stores),
        60,
        "the restart of the stores",
    )
    time.sleep(3)
    cluster.run_logged_command(*arguments, "--restored", check=True)
    cluster.run_command("put", "other", "value", "--timeout", "60s", check=True)
    if IS_CONTROL:
        suspended.kill()
    os.read(pipe_reader, pipe_bytes)
    suspended.wait(60)

    for store in stores:
        store.stop_process()
        store.start_process().wait_until_ready()
    request = CommitRequest(
        mutations=[{"put": {"key": b"copy", "value": b"derived"}}],
        read_set={"read_ts": read_ts, "keys": [b"key"]},
    )
    try:
        outcome = (
            f"committed: {create_stub(stores[0].address).Commit(request, timeout=30).committed}"
        )
    except grpc.RpcError as error:
        outcome = error.code().name
    report_result(outcome != "ABORTED", "ABORTED, since the read is in the gap", outcome)
