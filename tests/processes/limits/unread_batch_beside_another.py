"""A Batch stream whose results are not read fails no operation of another one on its connection."""

import itertools
import time

from support import Cluster, finish
from torpor.v1 import torpor_pb2 as pb

with Cluster() as cluster:
    stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    stub.Put(pb.PutRequest(key=b"large", value=bytes(200_000)), timeout=30)
    request = pb.BatchRequest(operations=[pb.Operation(get=pb.GetRequest(key=b"large"))])
    unread_call = stub.Batch(itertools.repeat(request, 1000))
    time.sleep(2)
    results = [next(stub.Batch(iter([request]), timeout=60)).results[0] for _ in range(2)]
    errors = [result.error.code for result in results if result.HasField("error")]
    finish(bool(errors), "2 rows", f"{len(errors)} errors: {set(errors)}")
