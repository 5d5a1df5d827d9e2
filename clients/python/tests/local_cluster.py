"""Runs `torpor cluster` on free loopback ports."""

import json
import os
import subprocess
from pathlib import Path
from typing import Self

from torpor import Client

REPOSITORY = Path(__file__).parents[3]
BINARY = os.environ.get("TORPOR_BINARY", REPOSITORY / "target/release/torpor")
# Only a hang reaches this, even on a loaded machine.
TIMEOUT_S = 120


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
        self.members = [node["address"] for node in nodes if node["role"] == "placement"]
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.run_command("down")

    def run_command(self, *arguments: str) -> None:
        run_torpor("cluster", *arguments, "--data-dir", self.directory)

    def create_client(self, tls_dir: Path | None = None, timeout: float = TIMEOUT_S) -> Client:
        return Client(self.stores.values(), tls_dir=tls_dir, timeout=timeout)
