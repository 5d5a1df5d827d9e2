"""A named feed refuses the checkpoint of another feed, also if both consumers have started with one `request_ts`.

Trigger: one `GetTimestamp` for the `Feed` calls of two feeds. `--control` takes one for each call.
"""

import sys

import grpc
from grpc_caller import create_stub, fetch_timestamp
from harness import Cluster, finish
from torpor import Client
from torpor.v1 import torpor_pb2 as pb


def read_events(**fields):
    responses = stub.Feed(pb.FeedRequest(**fields), timeout=30)
    return [event for response in responses for event in response.events]


with Cluster(3, 1, ("--memory", "256MB", "--workers", "1")) as cluster:
    client = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    stub = create_stub(cluster.list_nodes("store")[0]["address"])
    client.create_feed("tracking", ["shipment/"])
    client.create_feed("billing", ["charge/"])
    start_ts = fetch_timestamp(stub)
    commit_ts = client.put("charge/1", "100")
    session = fetch_timestamp(stub)
    # This consumer has not received the charge.
    read_events(name="billing", request_ts=session, until_ts=start_ts)
    other_session = fetch_timestamp(stub) if "--control" in sys.argv else session
    events = read_events(name="tracking", request_ts=other_session, until_ts=commit_ts)
    checkpoint = events[-1].resolved.checkpoint
    try:
        read_events(name="billing", session=session, from_checkpoint=checkpoint, until_ts=commit_ts)
        is_resumed = True
    except grpc.RpcError:
        is_resumed = False
    is_acknowledged = bool(cluster.run_command("feed", "ack", "billing", checkpoint, check=False))
    batches = client.consume_feed("billing", until_ts=commit_ts)
    txn_count = sum(len(batch.transactions) for batch in batches)
finish(
    (is_resumed, is_acknowledged, txn_count) == (False, False, 1),
    f"expected: two refusals, and 1 transaction; actual: resumed {is_resumed}, "
    f"acknowledged {is_acknowledged}, {txn_count} transactions",
)
