"""Calls one store through the generated stubs. `torpor.Client` routes by itself, and bypasses that store."""

import grpc
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 2000),
    ("grpc.http2.ping_timeout_ms", 2000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.min_reconnect_backoff_ms", 3000),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.enable_http_proxy", 0),
]


def create_stub(address):
    return torpor_pb2_grpc.TorporStub(grpc.insecure_channel(address, CHANNEL_OPTIONS))


def commit_writes(stub, writes, timeout_s=10):
    mutations = [{"put": {"key": key.encode(), "value": value}} for key, value in writes.items()]
    return stub.Commit(torpor_pb2.CommitRequest(mutations=mutations), timeout=timeout_s).commit_ts


def fetch_timestamp(stub):
    return stub.GetTimestamp(torpor_pb2.GetTimestampRequest(), timeout=10).timestamp
