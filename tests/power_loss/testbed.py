"""A cluster whose nodes each have a loop-mounted ext4 file system, in private network and mount namespaces."""

import contextlib
import fcntl
import json
import mmap
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY = os.environ["TORPOR_BINARY"]
HERE = Path(__file__).resolve().parent
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH, FIFREEZE, FITHAW = 0x8004587D, 2, 0xC0045877, 0xC0045878


def enter_namespaces():
    if not os.environ.get("IN_TEST_NAMESPACE"):
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--mount", sys.executable, *sys.argv],
            {**os.environ, "IN_TEST_NAMESPACE": "1"},
        )
    with socket.socket() as control:
        fcntl.ioctl(control, 0x8914, struct.pack("16sH22x", b"lo", 0x49))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


class Node:
    def __init__(self, testbed, role, index, zone, options):
        self.testbed, self.role, self.zone, self.options = testbed, role, zone, list(options)
        self.name, self.index = f"{role}-{index}", len(testbed.nodes)
        self.port = 7000 + 10 * self.index
        self.address = f"127.0.0.1:{self.port}"
        self.mount_point, self.image = (
            testbed.directory / self.name,
            testbed.image_directory / f"{self.name}.img",
        )
        self.log_path, self.process, self.is_frozen, self.id = (
            testbed.directory / f"{self.name}.log",
            None,
            False,
            None,
        )
        self.mount_point.mkdir()
        self.fault_path = testbed.directory / f"{self.name}.faults"
        self.fault_path.write_bytes(bytes(64))
        with open(self.fault_path, "r+b") as file:
            self.faults = mmap.mmap(file.fileno(), 64)
        with open(self.image, "wb") as file:
            file.truncate((testbed.disk_megabytes if role == "store" else 256) << 20)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", self.image], check=True)
        self.mount_disk()

    def mount_disk(self):
        subprocess.run(
            ["mount", "-o", "loop,discard,noauto_da_alloc", self.image, self.mount_point],
            check=True,
        )

    def control_disk(self, request, argument=0):
        assert os.path.ismount(self.mount_point), (
            f"{self.mount_point} is not this node's file system"
        )
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    def set_frozen(self, is_frozen):
        if is_frozen != self.is_frozen:
            self.control_disk(FIFREEZE if is_frozen else FITHAW)
            self.is_frozen = is_frozen

    def set_sync_faults(
        self, log_delay_ms=0, engine_delay_ms=0, kill_countdown=0, kill_pattern="", action=0
    ):
        """`action` is 0 for SIGKILL at a sync, 1 for EIO from a sync, and 2 for EIO from a read."""
        self.faults[12:64] = struct.pack("i48s", action, kill_pattern.encode())
        self.faults[:12] = struct.pack("iii", log_delay_ms, engine_delay_ms, kill_countdown)

    def start_process(self):
        command = [
            BINARY,
            self.role,
            "--data-dir",
            self.mount_point / "data",
            "--zone",
            self.zone,
            "--listen",
            self.address,
            "--peer-listen",
            f"127.0.0.1:{self.port + 1}",
            "--http-listen",
            f"127.0.0.1:{self.port + 2}",
            *self.options,
        ]
        if self.role == "store":
            command += ["--endpoints", ",".join(it.address for it in self.testbed.members)]
        env = {
            "LD_PRELOAD": str(self.testbed.directory / "sync_faults.so"),
            "SYNC_FAULT_FILE": str(self.fault_path),
            "RUST_BACKTRACE": "1",
            **self.testbed.environment,
        }
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env=env, group=5000 + self.index
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, number):
        if self.is_running():
            self.process.send_signal(number)

    def kill_process(self):
        self.send_signal(signal.SIGKILL)
        self.set_frozen(False)
        if self.process:
            self.process.wait()
        self.process = None

    def cut_power(self):
        """Ends the process, and discards every write that it has not synced."""
        self.send_signal(signal.SIGKILL)
        self.set_frozen(False)
        self.control_disk(EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH)
        self.kill_process()
        for _ in range(50):
            if subprocess.run(["umount", self.mount_point], capture_output=True).returncode == 0:
                break
            time.sleep(0.1)
        self.mount_disk()


class Testbed:
    def __init__(
        self,
        store_count=3,
        split_keys=(),
        store_options=(),
        member_options=(),
        disk_megabytes=512,
        log_directory=None,
        environment=None,
    ):
        self.environment = environment or {}
        self.arguments = store_count, split_keys, store_options, member_options
        self.disk_megabytes, self.log_directory, self.nodes = disk_megabytes, log_directory, []

    def __enter__(self):
        store_count, split_keys, store_options, member_options = self.arguments
        self.directory = Path(tempfile.mkdtemp(prefix="testbed-"))
        self.image_directory = self.directory / "images"
        self.image_directory.mkdir()
        try:
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", self.image_directory], check=True
            )
            subprocess.run(
                [
                    "gcc",
                    "-O1",
                    "-shared",
                    "-fPIC",
                    "-o",
                    self.directory / "sync_faults.so",
                    HERE / "sync_faults.c",
                ],
                check=True,
            )
            self.members = [self.add_node("placement", index, member_options) for index in range(3)]
            self.stores = [
                self.add_node("store", index, store_options) for index in range(store_count)
            ]
            self.endpoints = ",".join(it.address for it in self.stores)
            marks = "\n".join(
                f"meta skgid {5000 + a.index} tcp dport {b.port}-{b.port + 1} ct mark set {a.index * 100 + b.index + 10000}"
                for a in self.nodes
                for b in self.nodes
                if a is not b
            )
            self.run_nft(
                "table inet t {\nset cuts { type mark; }\nchain marks {\n" + marks + "\n}\n"
                "chain o { type filter hook output priority 0; ct state new jump marks; }\n"
                "chain i { type filter hook input priority 0; ct mark @cuts drop; }\n}\n"
            )
            for node in self.nodes:
                node.start_process()
            (self.directory / "keys").write_text("".join(key + "\n" for key in split_keys))
            subprocess.run(
                [
                    BINARY,
                    "init",
                    "--endpoints",
                    ",".join(it.address for it in self.members),
                    "--stores",
                    str(store_count),
                    "--timeout",
                    "30s",
                    *(["--split-keys", self.directory / "keys"] if split_keys else []),
                ],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            self.refresh_ids()
        except BaseException:
            self.__exit__()
            raise
        return self

    def refresh_ids(self):
        for entry in self.run_command("node", "list", "--timeout", "20s")[1]:
            for node in self.nodes:
                if node.address == entry["address"] and entry["membership"] != "removed":
                    node.id = entry["id"]

    def add_node(self, role, index, options):
        self.nodes.append(Node(self, role, index, "abc"[index % 3], options))
        return self.nodes[-1]

    def run_nft(self, text):
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def set_cuts(self, pairs):
        marks = {
            mark
            for a, b in pairs
            for mark in (a.index * 100 + b.index + 10000, b.index * 100 + a.index + 10000)
        }
        self.run_nft(
            "flush set inet t cuts\n"
            + (f"add element inet t cuts {{ {','.join(map(str, marks))} }}\n" if marks else "")
        )

    def run_command(self, *arguments, limit_s=60, stdin=None):
        """Returns the exit status, the JSON lines and the standard error."""
        try:
            result = subprocess.run(
                [BINARY, *map(str, arguments), "--json"],
                env={"TORPOR_ENDPOINTS": self.endpoints, **self.environment},
                input=stdin,
                capture_output=True,
                text=True,
                timeout=limit_s,
            )
        except subprocess.TimeoutExpired:
            return -1, [], "timeout"
        return (
            result.returncode,
            [json.loads(line) for line in result.stdout.splitlines()],
            result.stderr.strip(),
        )

    def __exit__(self, *_):
        for node in self.nodes:
            with contextlib.suppress(Exception):
                node.kill_process()
            if self.log_directory:
                with contextlib.suppress(OSError):
                    shutil.copy(node.log_path, self.log_directory)
            subprocess.run(["umount", node.mount_point], capture_output=True)
        subprocess.run(["umount", "-l", self.image_directory], capture_output=True)
        shutil.rmtree(self.directory, ignore_errors=True)
