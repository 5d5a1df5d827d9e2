"""Blank nodes for `torpor init --restore`, which a script starts and kills one by one, and MinIO."""

import contextlib
import hashlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
from pathlib import Path

from change_log.support import URL, BackupCluster, Bucket, wait_for_command
from harness import BINARY, enter_network_namespace, wait_until

__all__ = ["URL", "BackupCluster", "Bucket", "wait_for_command"]

MEMBER_COUNT, BASE_PORT = 3, 8400
ROW_BYTES = 1010
MINIO_ADDRESS = "127.0.0.1:9100"


def format_address(node_index, offset=0):
    return f"127.0.0.1:{BASE_PORT + 3 * node_index + offset}"


class BlankNodes(BackupCluster):
    """The members are the first three nodes."""

    def __init__(self, store_count=3):
        self.store_indexes = range(MEMBER_COUNT, MEMBER_COUNT + store_count)

    def __enter__(self):
        enter_network_namespace()
        self.directory, self.processes = Path(tempfile.mkdtemp(prefix="torpor-test-")), {}
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("the script timed out"))
        endpoints = ",".join(map(format_address, range(MEMBER_COUNT)))
        self.env = {**os.environ, "TORPOR_ENDPOINTS": endpoints}
        for index in range(MEMBER_COUNT):
            self.start_process(index)
        return self

    def __exit__(self, *exception):
        for index in self.processes:
            self.kill_process(index)
            if exception[0] not in (None, SystemExit):
                print(f"node {index}: {self.read_log(index)[-1500:]}")
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, index, *options, **variables):
        role = "placement" if index < MEMBER_COUNT else "store"
        command = [BINARY, role, "--zone", "abc"[index % 3], "--data-dir", f"node-{index}"]
        for offset, flag in enumerate(("--listen", "--peer-listen", "--http-listen")):
            command += [flag, format_address(index, offset)]
        command += ["--memory", "64MB", *options]
        with (self.directory / f"node-{index}.log").open("a") as log:
            streams = {"stdout": log, "stderr": log}
            environment = self.env | variables
            process = subprocess.Popen(command, cwd=self.directory, env=environment, **streams)
        self.processes[index] = process

    def start_stores(self):
        for index in self.store_indexes:
            self.start_process(index)

    def kill_process(self, index):
        self.processes[index].kill()
        self.processes[index].wait()

    def read_log(self, index):
        return (self.directory / f"node-{index}.log").read_text()

    def start_restore(self, location, *options):
        store_count = len(self.store_indexes)
        return self.start_command("init", "--stores", store_count, "--restore", location, *options)

    def run_restore(self, location, *options):
        summary, errors = wait_for_command(self.start_restore(location, *options))
        assert summary, errors
        return summary

    def read_readiness(self, index):
        """Returns whether the node is ready, and its explanation."""
        try:
            urllib.request.urlopen(f"http://{format_address(index, 2)}/readyz", timeout=30)
        except urllib.error.HTTPError as error:
            return False, error.read().decode()
        except OSError as error:
            return False, str(error)
        return True, ""

    def check_replicas(self, expected_export):
        assert wait_until(self._is_healthy, 120), self.run_command("status")
        assert hash_export(self) == expected_export
        self.run_command("verify", "--timeout", "60s")


@contextlib.contextmanager
def start_minio():
    """Serves the bucket `backups` on this namespace's loopback, and yields its directory."""
    enter_network_namespace()
    for name in [it for it in os.environ if it.startswith("AWS_") or "proxy" in it.lower()]:
        del os.environ[name]
    os.environ |= {"AWS_ENDPOINT_URL": f"http://{MINIO_ADDRESS}", "AWS_REGION": "us-east-1"}
    names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"]
    os.environ |= dict.fromkeys(names, "test-credential")
    os.environ |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
    binary = shutil.which("minio") or Path(__file__).parents[3] / "target/minio/bin/minio"
    command = [binary, "server", "--address", MINIO_ADDRESS, "--certs-dir", "certs", "data"]
    streams = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}

    def is_ready():
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(f"http://{MINIO_ADDRESS}/minio/health/cluster")

    with tempfile.TemporaryDirectory(prefix="torpor-minio-") as directory:
        (Path(directory) / "data/backups").mkdir(parents=True)
        with subprocess.Popen(command, cwd=directory, **streams) as process:
            try:
                assert wait_until(is_ready, 60), "MinIO is not ready after 60 s"
                yield Path(directory) / "data/backups"
            finally:
                process.kill()


def hash_export(cluster, *options):
    command = [BINARY, "export", "--format", "jsonl", "--timeout", "60s", *map(str, options)]
    output = subprocess.run(command, env=cluster.env, capture_output=True, check=True).stdout
    return hashlib.sha256(output).hexdigest(), output.count(b"\n")


def import_rows(cluster, row_count, region_count):
    """The rows have `ROW_BYTES` each, and compress 2:1."""
    for index in range(1, region_count):
        cluster.run_command("split", f"row/{row_count * index // region_count:06}", "--timeout=60s")
    rows = "".join(f"row/{index:06},{os.urandom(500).hex()}\n" for index in range(row_count))
    cluster.run_command("import", "-", "--timeout", "60s", stdin=f"key,value\n{rows}")
