"""With 180 ms between zones, a seek succeeds at every store while a consumer acknowledges.

No fault. --control uses 10 ms.
"""

import os
import subprocess
import sys
import time

from harness import finish
from support import IS_CONTROL, Cluster

ROUND_TRIP_S = 0.01 if IS_CONTROL else float(os.environ.get("ROUND_TRIP_S", 0.18))
PROLOGUE = """
import time, grpc
from grpc_caller import commit_writes, create_stub, fetch_timestamp
from torpor.v1 import torpor_pb2 as pb
stub, name = create_stub({address!r}), {name!r}
"""
CONSUMER = """
stub.CreateFeed(pb.CreateFeedRequest(name=name, request_ts=fetch_timestamp(stub)))
for response in stub.Feed(pb.FeedRequest(name=name, request_ts=fetch_timestamp(stub))):
    for event in filter(lambda it: it.HasField("resolved"), response.events):
        stub.AcknowledgeFeed(pb.AcknowledgeFeedRequest(name=name, checkpoint=event.resolved.checkpoint))
        print(flush=True)
"""
SEEK = """
request = pb.SeekFeedRequest(name=name, to_ts=commit_writes(stub, {"a": b"1"}))
deadline = time.monotonic() + 10
while True:
    request.request_ts = fetch_timestamp(stub)
    try:
        stub.SeekFeed(request, timeout=10)
        break
    except grpc.RpcError as error:
        if error.code() != grpc.StatusCode.ABORTED or time.monotonic() > deadline:
            raise SystemExit(error.details())
"""


def start_program(source, store, name):
    source = PROLOGUE.format(address=store.address, name=name) + source
    return subprocess.Popen(
        [sys.executable, "-c", source], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )


with Cluster() as cluster:
    cluster.set_links(ROUND_TRIP_S)
    time.sleep(3)
    leader_zone, errors = (
        next(it["zone"] for it in cluster.get_status()["placement"] if it["leader"]),
        [],
    )
    for store in cluster.stores:
        consumer = start_program(
            CONSUMER, next(it for it in cluster.stores if it.zone == leader_zone), store.name
        )
        try:
            assert consumer.stdout.readline(), consumer.stderr.read()
            start_time = time.time()
            error = start_program(SEEK, store, store.name).communicate()[1].splitlines()[-1:]
        finally:
            consumer.kill()
        errors += error
        print(
            f"zone {store.zone}, leader in {leader_zone}: {error or 'success'} after {time.time() - start_time:.1f} s"
        )
finish(not errors, f"expected 3 successful requests; actual {len(errors)} failed: {errors[:1]}")
