"""100 Batch streams of one connection, each with one legal message of 1.3 MB, hold 2.7 GiB in a store with --memory 256MB.

The client reads no result. With --control, each stream sends the same gets in messages of 100 operations.
"""

import os
import time

from support import IS_CONTROL, Cluster, finish
from torpor.v1 import torpor_pb2 as pb

OPERATION_COUNT, STREAM_COUNT = 120_000, 100

with Cluster() as cluster:
    stub = cluster.create_stub()
    stub.Put(pb.PutRequest(key=b"v", value=os.urandom(100_000)), timeout=10)
    message_length = 100 if IS_CONTROL else OPERATION_COUNT
    operations = [
        pb.Operation(id=index, get=pb.GetRequest(key=b"v")) for index in range(message_length)
    ]
    message = pb.BatchRequest(operations=operations)
    calls = [
        stub.Batch(iter([message] * (OPERATION_COUNT // message_length)))
        for _ in range(STREAM_COUNT)
    ]
    time.sleep(30)
    resident_mib, open_count = (
        cluster.list_store_memory_mib("VmRSS")[0],
        sum(not call.done() for call in calls),
    )
    peak_mib = cluster.list_store_memory_mib()[0]
    for call in calls:
        call.cancel()
    finish(
        peak_mib > 512,
        "store-1 stays near 256 MB, and refuses or closes the streams",
        f"peak {peak_mib} MiB; after 30 s {resident_mib} MiB and {open_count} of {STREAM_COUNT} streams open",
    )
