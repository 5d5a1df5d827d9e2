"""Starts the data of an earlier release with the binary under test."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BINARY, Cluster, enter_network_namespace, wait_until

# A member's addresses are part of its data.
HOST, BASE_PORT = "127.84.79.82", 17400
NODE_NAMES = [f"{role}-{zone}" for role in ("placement", "store") for zone in "abc"]


def format_address(node_index, offset=0):
    return f"{HOST}:{BASE_PORT + 3 * node_index + offset}"


class FixtureCluster(Cluster):
    """`release` has created its feed `audit` at `first_ts`, the timestamp of the first commit."""

    def __init__(self, release="0.3.0"):
        self.release = release

    def __enter__(self):
        enter_network_namespace()
        self.directory, self.processes = Path(tempfile.mkdtemp(prefix="torpor-test-")), {}
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("the script timed out"))
        endpoints = ",".join(map(format_address, range(len(NODE_NAMES))))
        self.env = {**os.environ, "TORPOR_ENDPOINTS": endpoints}
        try:
            self._start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for index in self.processes:
            self.kill_process(index)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, node_index):
        name = NODE_NAMES[node_index]
        role, zone = name.split("-")
        command = [BINARY, role, "--zone", zone, "--data-dir", name, "--memory", "256MB"]
        for offset, flag in enumerate(("--listen", "--peer-listen", "--http-listen")):
            command += [flag, format_address(node_index, offset)]
        if role == "store":
            command += ["--endpoints", ",".join(map(format_address, range(3)))]
        process = subprocess.Popen(command, cwd=self.directory, stderr=subprocess.DEVNULL)
        self.processes[node_index] = process

    def kill_process(self, node_index):
        self.processes[node_index].kill()
        self.processes[node_index].wait()

    def _start_nodes(self):
        path = f"{os.environ['TORPOR_SOURCE']}/crates/torpor/tests/fixtures/torpor-{self.release}.tar.gz"
        subprocess.run(["tar", "-xzf", path, "-C", self.directory, "--no-same-owner"], check=True)
        self.first_ts = json.loads((self.directory / "positions.json").read_text())[0][0]
        for index in range(len(NODE_NAMES)):
            self.start_process(index)
        assert wait_until(lambda: self.run_command("scan", check=False), 120)
