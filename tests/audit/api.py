"""Stubs of the public gRPC API, generated from the `.proto` files at import time."""

import os
import sys
from pathlib import Path

os.environ.setdefault("GRPC_VERBOSITY", "NONE")
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

import grpc

sys.path.append(str(Path(__file__).resolve().parents[2] / "crates/torpor-api/proto"))
messages, services = grpc.protos_and_services("torpor/v1/torpor.proto")
admin_messages, admin_services = grpc.protos_and_services("torpor/v1/admin.proto")

CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
    ("grpc.max_receive_message_length", 64 << 20),
]


def get_error_code(error):
    """Returns the trailer `torpor-error-code` of `error`, or `grpc_<status>` without one."""
    for name, value in error.trailing_metadata() or ():
        if name == "torpor-error-code":
            return value
    return f"grpc_{error.code().name.lower()}"
