"""A start beside running nodes of release 0.2.0 or 0.3.0 must leave a directory that they still open.

A server that refuses the protocol version with that release's message stands for a placement member.
"""

import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from harness import BINARY, enter_network_namespace, finish

MEMBER_ADDRESS = "127.84.79.82:17400"


def refuse_version(_, context):
    message = "protocol versions 6 to 7 is not supported; use a release with version 5"
    context.abort(grpc.StatusCode.FAILED_PRECONDITION, message)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


enter_network_namespace()
methods = {"Bootstrap": grpc.unary_unary_rpc_method_handler(refuse_version)}
handler = grpc.method_handlers_generic_handler("torpor.v1.Direct", methods)
server = grpc.server(ThreadPoolExecutor(1), [handler])
server.add_insecure_port(MEMBER_ADDRESS)
server.start()
for release in ("0.2.0", "0.3.0"):
    with tempfile.TemporaryDirectory() as root:
        fixture_path = (
            f"{os.environ['TORPOR_SOURCE']}/crates/torpor/tests/fixtures/torpor-{release}.tar.gz"
        )
        subprocess.run(["tar", "-xzf", fixture_path, "-C", root, "./store-a"], check=True)
        directory = Path(root, "store-a")
        expected = read_files(directory)
        command = [
            BINARY,
            "store",
            "--data-dir",
            directory,
            "--zone",
            "a",
            "--listen=127.0.0.1:7400",
        ]
        error = subprocess.run(command, capture_output=True, text=True, timeout=20).stderr.strip()
        is_unchanged = read_files(directory) == expected
    is_refused = is_unchanged and "stop them all first" in error
    if not is_refused:
        break
finish(
    is_refused,
    f"expected a refusal and unchanged files; actual for {release}: {error!r}, unchanged: {is_unchanged}",
)
