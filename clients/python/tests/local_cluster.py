"""Runs `torpor cluster` on free loopback ports."""

import contextlib
import json
import os
import re
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import grpc
from torpor import Client
from torpor.v1.torpor_pb2_grpc import TorporStub

REPOSITORY = Path(__file__).parents[3]
BINARY = os.environ.get("TORPOR_BINARY", REPOSITORY / "target/release/torpor")
# Only a hang reaches this, even on a loaded machine.
TIMEOUT_S = 120
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
READ_COUNT_PATTERN = r'^torpor_request_duration_seconds_count\{.*kind="read".*\} (\d+)$'


def run_torpor(*arguments: str | Path) -> None:
    subprocess.run([BINARY, *arguments], check=True, timeout=TIMEOUT_S, stdout=subprocess.DEVNULL)


class LocalCluster:
    """Three stores, with 100 regions that are split at bench/0000000001 and so on."""

    def __init__(self, directory: Path, *options: str) -> None:
        self.directory = directory
        self._options = [
            "--base-port=0",
            "--memory=256MB",
            "--workers=2",
            "--regions=100",
            *options,
        ]

    def __enter__(self) -> Self:
        self.run_command("up", "--detach", *self._options)
        manifest = json.loads((self.directory / "cluster.json").read_text())
        self.id, nodes = manifest["cluster_id"], manifest["nodes"]
        self.stores = {node["name"]: node["address"] for node in nodes if node["role"] == "store"}
        self.store_nodes = [node for node in nodes if node["role"] == "store"]
        self.members = [node["address"] for node in nodes if node["role"] == "placement"]
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.run_command("down")

    def run_command(self, *arguments: str) -> None:
        run_torpor("cluster", *arguments, "--data-dir", self.directory)

    @contextlib.contextmanager
    def fail_stores(self, fault: str = "pause", repair: str = "resume") -> Iterator[None]:
        with contextlib.ExitStack() as cleanup:
            for name in self.stores:
                self.run_command(fault, name)
                cleanup.callback(self.run_command, repair, name)
            yield

    def count_reads(self) -> dict[str, int]:
        """Returns the number of reads that the replicas of each zone have served."""
        counts = {}
        for node in self.store_nodes:
            page = OPENER.open(f"http://{node['http_address']}/metrics").read().decode()
            counts[node["zone"]] = sum(map(int, re.findall(READ_COUNT_PATTERN, page, re.MULTILINE)))
        return counts

    def create_stub(self) -> TorporStub:
        options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
        return TorporStub(grpc.insecure_channel(self.stores["store-1"], options))

    def create_client(self, tls_dir: Path | None = None, timeout: float = TIMEOUT_S) -> Client:
        return Client(self.stores.values(), tls_dir=tls_dir, timeout=timeout)
