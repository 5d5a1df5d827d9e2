"""Live Feed calls that stop reading make no write fail. With --control, no Feed call is open.

The calls stop within one value of 1 MB.
"""

import time

import grpc
from support import IS_CONTROL, Cluster, finish, get_error_code, pb

CALL_COUNT = 0 if IS_CONTROL else 100
DURATION_S, PUT_BYTES = 15, 200_000

with Cluster() as cluster:
    stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    writer = cluster.create_stub()
    calls = [stub.Feed(pb.FeedRequest(prefixes=[b"watched/"])) for _ in range(CALL_COUNT)]
    for call in calls:
        next(call)

    def put_value(key):
        try:
            writer.Put(pb.PutRequest(key=key, value=bytes(PUT_BYTES)), timeout=10)
        except grpc.RpcError as error:
            return f"{get_error_code(error)}: {error.details()}"

    writer.Put(pb.PutRequest(key=b"watched/photo", value=bytes(1_000_000)), timeout=10)
    start_time, errors, put_count = time.time(), [], 0
    while time.time() < start_time + DURATION_S:
        put_count += 1
        if error := put_value(b"unwatched"):
            errors.append((round(time.time() - start_time, 1), error))
        time.sleep(0.2)
    print(errors[:1], cluster.list_store_memory_mib())
    finish(
        bool(errors),
        "every put succeeds",
        f"{len(errors)} of {put_count} fail, at {[it[0] for it in errors[:1] + errors[-1:]]} s",
    )
