"""A Batch operation of many empty list elements takes no memory for them while it waits behind unread results."""

import os
import time

from support import Cluster, finish
from torpor.v1 import torpor_pb2 as pb

STREAM_COUNT, GET_COUNT, MAX_STORE_MIB = 24, 100, 512

with Cluster() as cluster:
    stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    stub.Put(pb.PutRequest(key=b"k", value=os.urandom(10_000)), timeout=30)
    commit = pb.Operation(commit=pb.CommitRequest(mutations=[pb.Mutation()] * 490_000))
    get = pb.Operation(get=pb.GetRequest(key=b"k"))
    messages = [pb.BatchRequest(operations=[get] * GET_COUNT), pb.BatchRequest(operations=[commit])]
    calls = [stub.Batch(iter(messages), timeout=120) for _ in range(STREAM_COUNT)]
    time.sleep(6)
    peak_mib = cluster.list_store_memory_mib()[0]
    finish(peak_mib > MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", f"{peak_mib} MiB")
