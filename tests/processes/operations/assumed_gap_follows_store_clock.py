"""A store that cannot download its gaps causes no conflicts, although its clock is an hour ahead.

It lacks its file of the gaps, as after a join under release 0.3.0, and starts before the members.
`--control` leaves its clock correct. Needs gcc.
"""

import os
import struct
from unittest.mock import patch

import grpc
from grpc_caller import create_stub
from support import IS_CONTROL, Cluster, report_result, run_tool, wait_until
from timing.support import CLOCK_SHIM
from torpor.v1.torpor_pb2 import CommitRequest, MultiGetRequest


def run_transaction(stub):
    try:
        read_ts = stub.MultiGet(MultiGetRequest(keys=[b"key"]), timeout=30).read_ts
        request = CommitRequest(
            mutations=[{"put": {"key": b"key", "value": b"next"}}],
            read_set={"read_ts": read_ts, "keys": [b"key"]},
        )
        response = stub.Commit(request, timeout=30)
    except grpc.RpcError as error:
        return error.code().name
    return "committed" if response.committed else "refused"


def run_until_success(cluster, *arguments):
    wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 60, arguments[0])


with Cluster() as cluster:
    library_path, offset_path = cluster.directory / "clock.so", cluster.directory / "offset"
    run_tool("gcc", "-shared", "-fPIC", "-xc", "-", "-o", library_path, stdin=CLOCK_SHIM)
    offset_path.write_bytes(struct.pack("q", 0 if IS_CONTROL else 3600))
    members = [cluster[name] for name in ("pa", "pb", "pc")]
    for member in members:
        member.delete_data()
    for member in members:
        member.start_process()
    addresses = ",".join(member.address for member in members)
    cluster.run_command(
        "recover", "--placement", addresses, "--yes", "--timeout", "60s", check=True
    )
    run_until_success(cluster, "settings", "--balancing", "off")
    store = cluster.add_node("a2", "store", "a").start_process()
    store.wait_until_ready()
    cluster.refresh_node_ids()
    run_until_success(cluster, "move", "key", "--to", store.id)
    timestamp_path = store.data_directory / "timestamp"
    wait_until(lambda: timestamp_path.exists() and timestamp_path.stat().st_size, 30, "a save")

    for node in [store, *members]:
        node.stop_process()
    (store.data_directory / "losses").unlink()
    with patch.dict(os.environ, LD_PRELOAD=str(library_path), CLOCK_OFFSET_FILE=str(offset_path)):
        store.start_process()
    wait_until(lambda: "cannot download the gaps" in store.log_path.read_text(), 30, "the download")
    for member in members:
        member.start_process()
    store.wait_until_ready()
    run_until_success(cluster, "transfer-leader", "key", "--to", store.id)
    stub = create_stub(cluster["b1"].address)
    outcomes = [run_transaction(stub) for _ in range(5)]
    report_result(set(outcomes) != {"committed"}, "5 uncontended transactions commit", outcomes)
