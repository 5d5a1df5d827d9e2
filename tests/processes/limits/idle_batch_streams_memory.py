"""An open Batch stream keeps no buffer of its largest request or response."""

import queue

from support import MIB, Cluster, finish
from torpor.v1 import torpor_pb2 as pb

STREAM_COUNT, MAX_STORE_MIB = 50, 400

with Cluster() as cluster:
    stub = cluster.create_stub()
    stub.Put(pb.PutRequest(key=b"large", value=bytes(MIB)), timeout=30)
    # The request has 12 MB, and the response 28 MB.
    request = pb.MultiGetRequest(keys=[b"large"] * 15 + [b"a" * 4000] * 3000)
    streams = []
    for _ in range(STREAM_COUNT):
        requests = queue.SimpleQueue()
        requests.put(pb.BatchRequest(operations=[pb.Operation(multi_get=request)]))
        call = stub.Batch(iter(requests.get, None))
        result = next(call).results[0]
        assert len(result.multi_get.rows) == len(request.keys), result.error
        streams.append((requests, call))
    resident_mib = cluster.list_store_memory_mib("VmRSS")[0]
    for requests, _ in streams:
        requests.put(None)
    finish(resident_mib > MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", f"{resident_mib} MiB")
