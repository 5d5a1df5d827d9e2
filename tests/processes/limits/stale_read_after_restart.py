"""A read with the largest max_staleness_ms at a replica that has no resolved timestamp yet is fresh or unavailable."""

import grpc
from support import Cluster, finish, get_error_code, wait_until
from torpor.v1 import torpor_pb2 as pb

with Cluster() as cluster:
    stub = cluster.create_stub(options=[("grpc.max_reconnect_backoff_ms", 100)])
    stub.Put(pb.PutRequest(key=b"k", value=b"v"), timeout=30)
    # Without a majority, the restarted replica's resolved timestamp stays at zero.
    for name in ("store-1", "store-2", "store-3"):
        cluster.control_node("kill", name).check_returncode()
    outcomes = set()

    def read_key():
        options = pb.ReadOptions(max_staleness_ms=2**64 - 1)
        try:
            outcomes.add(
                stub.Get(
                    pb.GetRequest(key=b"k", options=options), timeout=3, wait_for_ready=True
                ).row.value
            )
        except grpc.RpcError as error:
            outcomes.add(get_error_code(error))
        return b"v" in outcomes

    cluster.control_node("start", "store-1")
    read_key()
    cluster.control_node("start", "store-2")
    wait_until(read_key, 30)
    finish(
        outcomes - {"unavailable", "DEADLINE_EXCEEDED"} != {b"v"},
        "unavailable, and then the value",
        outcomes,
    )
