"""Prints each change after a timestamp once, with only the generated gRPC stubs.

Usage: follow_feed.py HOST:PORT,HOST:PORT,... PREFIX AFTER_TS
"""

import itertools
import sys
import time

import grpc
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 64 << 20),
    # A store that hangs, or has lost power, closes no connection.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.http2.ping_timeout_ms", 2000),
    ("grpc.http2.max_pings_without_data", 0),
    # Despite its name, this is the timeout of connecting.
    ("grpc.min_reconnect_backoff_ms", 3000),
]
FINAL_ERROR_CODES = {"gap", "invalid_argument", "permission_denied", "too_old"}


def print_changes(channel: grpc.Channel, request: torpor_pb2.FeedRequest) -> None:
    """Advances `request` to each checkpoint. The next call repeats the events after that."""
    changes: list[torpor_pb2.Change] = []
    for response in torpor_pb2_grpc.TorporStub(channel).Feed(request):
        for event in response.events:
            if event.HasField("txn"):
                changes += event.txn.changes
            elif event.HasField("resolved"):
                for change in changes:
                    value = change.value if change.HasField("value") else None
                    print(change.key, value, flush=True)
                changes, request.from_checkpoint = [], event.resolved.checkpoint


if __name__ == "__main__":
    endpoints, prefix, after_ts = sys.argv[1:]
    feed_request = torpor_pb2.FeedRequest(prefixes=[prefix.encode()], from_ts=int(after_ts))
    for endpoint in itertools.cycle(endpoints.split(",")):
        try:
            with grpc.insecure_channel(endpoint, CHANNEL_OPTIONS) as store_channel:
                print_changes(store_channel, feed_request)
        except grpc.RpcError as error:
            # The message of a store's error begins with its code.
            if (error.details() or "").partition(":")[0] in FINAL_ERROR_CODES:
                sys.exit(f"error: {error.details()}")
            print(f"{endpoint} failed, trying the next store: {error.details()}", file=sys.stderr)
            time.sleep(0.1)
