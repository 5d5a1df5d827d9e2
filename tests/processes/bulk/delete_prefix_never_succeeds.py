"""DeletePrefix succeeds beside a key that is overwritten 50 times a second.

No fault. --control overwrites a key outside the prefix.
"""

import sys
import threading

import grpc
import torpor
from harness import Cluster, finish
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

MAX_CALL_COUNT = 100
with Cluster(3, 2, ("--memory", "128MB", "--workers", "1")) as cluster:
    endpoints = cluster.read_manifest()["endpoints"]
    client, stop_event = torpor.Client(endpoints), threading.Event()
    stub = torpor_pb2_grpc.TorporStub(grpc.insecure_channel(endpoints[0]))
    cluster.run_command(
        "import", "-", stdin="key,value\n" + "".join(f"truck/{index},0\n" for index in range(1000))
    )

    def overwrite_key():
        while not stop_event.wait(0.02):
            client.put("other/7" if "--control" in sys.argv else "truck/7", "1")

    writer = threading.Thread(target=overwrite_key)
    writer.start()
    errors = []
    while len(errors) < MAX_CALL_COUNT:
        request = torpor_pb2.DeletePrefixRequest(prefix=b"truck/")
        request.request_ts = stub.GetTimestamp(torpor_pb2.GetTimestampRequest()).timestamp
        try:
            list(stub.DeletePrefix(request, timeout=10))
            break
        except grpc.RpcError as error:
            errors.append(error.details())
    stop_event.set()
    writer.join()
print(errors[-1:])
finish(
    len(errors) < 3,
    f"expected success within 3 calls; actual {len(errors)} consecutive failures (the script stops at {MAX_CALL_COUNT})",
)
