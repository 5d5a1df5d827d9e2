"""A cluster whose peer links pass a delaying proxy, and whose nodes have separate wall clock offsets.

The offsets come from a preloaded `clock_gettime`, so the machine's clock is unchanged. Needs gcc.
"""

import asyncio
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import grpc
from harness import BINARY, enter_network_namespace, wait_until
from torpor.v1 import torpor_pb2 as messages
from torpor.v1 import torpor_pb2_grpc as services

CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
]

CLOCK_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_s;
static int (*read_clock)(clockid_t, struct timespec *);
__attribute__((constructor)) static void map_offset(void) {
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *value) {
  int result = read_clock ? read_clock(id, value) : syscall(SYS_clock_gettime, id, value);
  if (offset_s && id == CLOCK_REALTIME) value->tv_sec += *offset_s;
  return result;
}
"""


async def run_proxy(ports):
    """Each line of standard input maps "FROM TO" node IDs to a one-way delay in seconds, or -1 for a cut."""
    loop, rules = asyncio.get_running_loop(), {}

    async def forward_bytes(reader, writer, link, first_data):
        queue = asyncio.Queue()

        async def receive_bytes():
            data = first_data
            try:
                while data or (data := await reader.read(1 << 18)):
                    queue.put_nowait((loop.time(), data))
                    data = b""
            except OSError:
                pass
            queue.put_nowait((loop.time(), b""))

        task = loop.create_task(receive_bytes())
        while True:
            receive_time, data = await queue.get()
            while rules.get(link, 0) < 0:
                await asyncio.sleep(0.01)
            if (delay := receive_time + rules.get(link, 0) - loop.time()) > 0:
                await asyncio.sleep(delay)
            if not data or writer.is_closing():
                break
            writer.write(data)
        task.cancel()
        writer.close()

    async def forward_connection(reader, writer):
        try:
            header = await reader.readexactly(8)
            hello = await reader.readexactly(struct.unpack("<I", header[:4])[0])
            port = writer.get_extra_info("sockname")[1]
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
        except (OSError, EOFError):
            return writer.close()
        source, target = [byte for byte in hello if byte < 128][3:5]
        await asyncio.gather(
            forward_bytes(reader, node_writer, f"{source} {target}", header + hello),
            forward_bytes(node_reader, writer, f"{target} {source}", b""),
        )

    [await asyncio.start_server(forward_connection, "127.0.0.2", port) for port in ports]
    while line := await loop.run_in_executor(None, sys.stdin.readline):
        rules = json.loads(line)
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(run_proxy([int(port) for port in sys.argv[1:]]))

enter_network_namespace()
IS_CONTROL = "--control" in sys.argv


class Cluster:
    def __init__(self, store_count=3, split_keys=("m",), store_options=""):
        self.store_count, self.split_keys, self.store_options = (
            store_count,
            split_keys,
            store_options,
        )

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        self.directory, self.nodes = Path(tempfile.mkdtemp(prefix="history-")), []
        for index in range(3 + self.store_count):
            role, port = "placement" if index < 3 else "store", 7400 + 3 * index
            channel = grpc.insecure_channel(f"127.0.0.2:{port}", CHANNEL_OPTIONS)
            self.nodes.append(
                SimpleNamespace(
                    name=f"{role}-{index}",
                    role=role,
                    zone="abc"[index % 3],
                    port=port,
                    address=f"127.0.0.2:{port}",
                    client=services.TorporStub(channel),
                    process=None,
                )
            )
        self.members, self.stores = self.nodes[:3], self.nodes[3:]
        self.endpoints = ",".join(member.address for member in self.members)
        ports = [str(node.port + 1) for node in self.nodes]
        self.proxy = subprocess.Popen(
            [sys.executable, __file__, *ports], stdin=subprocess.PIPE, text=True
        )
        try:
            command = [
                "gcc",
                "-shared",
                "-fPIC",
                "-O2",
                "-xc",
                "-",
                "-o",
                self.directory / "clock.so",
            ]
            subprocess.run(command, input=CLOCK_SHIM, text=True, check=True)
            for node in self.nodes:
                (self.directory / f"{node.name}.offset").write_bytes(bytes(8))
                self.start_node(node)
            (self.directory / "keys").write_text("\n".join(self.split_keys))
            time.sleep(1)
            subprocess.run(
                [
                    BINARY,
                    "init",
                    "--endpoints",
                    self.endpoints,
                    "--stores",
                    str(self.store_count),
                    "--timeout",
                    "60s",
                    "--split-keys",
                    self.directory / "keys",
                ],
                check=True,
                capture_output=True,
            )
            for store in self.stores:
                assert wait_until(lambda store=store: self.is_serving(store), 30), (
                    f"{store.name} does not serve"
                )
            status = self.get_status()
            ids = {node["address"]: node["id"] for node in status["stores"] + status["placement"]}
            for node in self.nodes:
                node.id = ids[node.address]
        except BaseException:
            print(*(path.read_text()[-500:] for path in self.directory.glob("*.log")))
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in filter(None, [self.proxy, *(node.process for node in self.nodes)]):
            process.kill()
            process.wait()
        shutil.rmtree(self.directory)

    def is_serving(self, store):
        try:
            return bool(
                store.client.MultiGet(messages.MultiGetRequest(keys=[b"a", b"z"]), timeout=2)
            )
        except grpc.RpcError:
            return False

    def get_status(self):
        command = [BINARY, "status", "--json", "--endpoints", self.endpoints]
        return json.loads(subprocess.check_output(command))

    def start_node(self, node):
        options = (
            f"--zone {node.zone} --insecure --listen {node.address} --peer-listen 127.0.0.1:{node.port + 1} "
            f"--http-listen 127.0.0.2:{node.port + 2} --advertise 127.0.0.2 --data-dir {self.directory / node.name}"
        )
        if node.role == "store":
            options += (
                f" --endpoints {self.endpoints} --workers 2 --memory 256MB {self.store_options}"
            )
        environment = {
            **os.environ,
            "LD_PRELOAD": str(self.directory / "clock.so"),
            "CLOCK_OFFSET_FILE": str(self.directory / f"{node.name}.offset"),
        }
        with open(self.directory / f"{node.name}.log", "a") as log:
            node.process = subprocess.Popen(
                [BINARY, node.role, *options.split()], env=environment, stdout=log, stderr=log
            )

    def kill_node(self, node):
        node.process.kill()
        node.process.wait()

    def set_clock_offset(self, node, offset_s):
        with open(self.directory / f"{node.name}.offset", "r+b") as offset_file:
            offset_file.write(struct.pack("q", offset_s))

    def set_links(self, zone_round_trip_s=0, cut_links=(), delays=()):
        """A cut link is (source, target), and holds its bytes back. A delay is (source, target, seconds)."""
        rules = {
            f"{a.id} {b.id}": zone_round_trip_s / 2
            for a in self.nodes
            for b in self.nodes
            if a.zone != b.zone
        }
        rules |= {f"{a.id} {b.id}": delay for a, b, delay in delays} | {
            f"{a.id} {b.id}": -1 for a, b in cut_links
        }
        print(json.dumps(rules), file=self.proxy.stdin, flush=True)

    def list_links(self, node, peers=None):
        return [
            link
            for peer in peers or self.nodes
            if peer is not node
            for link in ((node, peer), (peer, node))
        ]
