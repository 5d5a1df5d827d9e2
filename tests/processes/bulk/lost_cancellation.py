"""A gRPC call that the network delays, and whose cancellation it loses, undoes no later work.

A proxy keeps each call, discards everything after it, and delivers it after the later work.
"""

import contextlib
import socket
import threading
import time

import grpc
import torpor
from harness import Cluster, encode_integer_fields, finish, wait_until
from torpor.v1 import torpor_pb2 as pb
from torpor.v1 import torpor_pb2_grpc


class DelayedCall:
    def __init__(self, address, method, request):
        host, port = address.split(":")
        self.store_socket, self.held_bytes = socket.create_connection((host, port)), None
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.run_proxy, args=(listener,), daemon=True).start()
        self.channel = grpc.insecure_channel(f"127.0.0.1:{listener.getsockname()[1]}")
        stub = torpor_pb2_grpc.TorporStub(self.channel)
        stub.GetTimestamp(pb.GetTimestampRequest(), timeout=30)
        self.held_bytes = b""
        message = request if isinstance(request, bytes) else request.SerializeToString()
        service = "Admin" if method == "UpdateSettings" else "Torpor"
        call = self.channel.unary_stream(f"/torpor.v1.{service}/{method}")(message)
        assert wait_until(lambda: message in self.held_bytes, 30)
        self.call_bytes = self.held_bytes
        call.cancel()

    def run_proxy(self, listener):
        client_socket, _ = listener.accept()
        threading.Thread(target=self.forward_responses, args=(client_socket,), daemon=True).start()
        while data := client_socket.recv(1 << 16):
            if self.held_bytes is None:
                self.store_socket.sendall(data)
            else:
                self.held_bytes += data

    def forward_responses(self, client_socket):
        with contextlib.suppress(OSError):
            while data := self.store_socket.recv(1 << 16):
                client_socket.sendall(data)

    def deliver_call(self):
        self.store_socket.sendall(self.call_bytes)


def read_state(cluster, client):
    return {
        "keys": [row.key for row in client.scan()],
        "feeds": {feed.name: feed.shards[0].acknowledged_ts for feed in client.list_feeds()},
        "settings": cluster.run_command("settings"),
    }


with Cluster(3, 1, ("--memory", "128MB", "--workers", "1")) as cluster:
    address = cluster.read_manifest()["endpoints"][0]
    client, consumers = torpor.Client(address), {}
    keys = ["undated/0", "single/0", *(f"many/{index}" for index in range(100))]
    for name in ["seek", "drop", "consume", "dated-seek", "dated-drop"]:
        client.create_feed(name)
        consumers[name] = client.consume_feed(name)
        next(consumers[name])
    request_ts = client.commit(dict.fromkeys(keys, "old")).commit_ts
    requests = [
        ("DeletePrefix", pb.DeletePrefixRequest(prefix=b"undated/")),
        ("DeletePrefix", pb.DeletePrefixRequest(prefix=b"single/", request_ts=request_ts)),
        ("DeletePrefix", pb.DeletePrefixRequest(prefix=b"many/", request_ts=request_ts)),
        ("SeekFeed", pb.SeekFeedRequest(name="seek", to_ts=request_ts)),
        ("SeekFeed", pb.SeekFeedRequest(name="dated-seek", to_now=True, request_ts=request_ts)),
        ("DropFeed", pb.DropFeedRequest(name="drop")),
        ("DropFeed", pb.DropFeedRequest(name="dated-drop", request_ts=request_ts)),
        ("CreateFeed", pb.CreateFeedRequest(name="create")),
        ("Feed", pb.FeedRequest(name="consume")),
        ("UpdateSettings", encode_integer_fields({2: 60_000})),  # history_retention_ms
        ("UpdateSettings", encode_integer_fields({3: 60_000, 6: request_ts})),  # retry_window_ms
    ]
    calls = [DelayedCall(address, method, request) for method, request in requests]

    later_ts = client.commit(dict.fromkeys(keys, "new")).commit_ts
    for consumer in consumers.values():
        next(batch for batch in consumer if batch.resolved_ts >= later_ts)
        consumer.acknowledge()
    cluster.run_command("settings", "--retry-window", "20m")
    expected_state = read_state(cluster, client)
    for call in calls:
        call.deliver_call()
    time.sleep(3)
    actual_state = read_state(cluster, client)
    changes = [name for name in expected_state if actual_state[name] != expected_state[name]]
    for name, consumer in consumers.items():
        try:
            next(consumer)
            consumer.acknowledge()
        except torpor.TorporError:
            changes.append(f"the consumer of {name}")
    client.close()
finish(not changes, f"expected no change by {len(calls)} late calls; actual changes: {changes}")
