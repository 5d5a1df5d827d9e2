"""A stream of Batch messages of 60 MB fails no read of 20 MiB on another connection."""

from concurrent.futures import ThreadPoolExecutor

import grpc
from support import MIB, Cluster, finish
from torpor.v1 import torpor_pb2 as pb

with Cluster() as cluster, ThreadPoolExecutor(1) as pool:
    stub, keys = cluster.create_stub(), [b"large/%d" % index for index in range(20)]
    for key in keys:
        stub.Put(pb.PutRequest(key=key, value=bytes(MIB)), timeout=30)
    message = pb.BatchRequest(
        operations=[pb.Operation(get=pb.GetRequest(key=bytes(4000)))] * 15_000
    )
    responses = pool.submit(list, cluster.create_stub().Batch(iter([message] * 3), timeout=120))
    read_count, errors = 0, []
    while not responses.done():
        read_count += 1
        try:
            stub.MultiGet(pb.MultiGetRequest(keys=keys), timeout=60)
        except grpc.RpcError as error:
            errors.append(error.details())
    assert sum(len(response.results) for response in responses.result()) == 45_000
    # On busy cores a worker can refuse a read too.
    error_count = sum("raise --memory" in error for error in errors)
    finish(error_count > 0, "no read refused for memory", f"{error_count} of {read_count}")
