"""A commit that reuses an identity with another smallest key must get `invalid_argument`."""

import os

import grpc
from support import Cluster, finish, get_error_code, pb

with Cluster() as cluster:
    stub = cluster.create_stub()
    time_ms = stub.GetTimestamp(pb.GetTimestampRequest()).time_ms
    identity = pb.TxnIdentity(id=os.urandom(16), first_try_ms=time_ms, record_key=b"a")
    stub.Put(pb.PutRequest(key=b"a", value=b"1", identity=identity))
    try:
        stub.Put(pb.PutRequest(key=b"b", value=b"1", identity=identity))
        outcome = "committed"
    except grpc.RpcError as error:
        outcome = get_error_code(error)
    finish(outcome != "invalid_argument", "invalid_argument", outcome)
