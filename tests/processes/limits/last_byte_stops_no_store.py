"""Under load, another program keeps taking the last byte of a data directory, a log/ and an engine/.

No store may stop, also not one that starts meanwhile, and every acknowledged write must survive.
"""

import contextlib
import os
import subprocess
import threading
import time

import grpc
from harness import BINARY, wait_until
from support import Cluster, finish, pb

with Cluster() as cluster:
    stores = cluster.list_nodes("store")
    for node, name in zip(stores, (".", "log", "engine"), strict=True):
        cluster.move_to_small_disk(node, name, "300M")
    stub, rows, is_done = cluster.create_stub(), {}, threading.Event()

    def write_rows():
        while not is_done.wait(0.01):
            key, value = os.urandom(8), os.urandom(50_000)
            with contextlib.suppress(grpc.RpcError):
                stub.Put(pb.PutRequest(key=key, value=value), timeout=3, wait_for_ready=True)
                rows[key] = value

    def wait_for_writes():
        row_count = len(rows) + 30
        wait_until(lambda: len(rows) >= row_count or cluster.list_stopped_nodes(), 90)
        if len(rows) < row_count or cluster.list_stopped_nodes():
            print(*cluster.list_log_lines("disk", "space")[-10:], sep="\n")
            finish(True, "no exit, and writes resume", f"exits: {cluster.list_stopped_nodes()}")

    def take_all_space():
        # This program wins every race for what a store releases.
        for path in cluster.mounts:
            (path / "TORPOR-RESERVE").unlink(missing_ok=True)
        cluster.fill_disks()

    def keep_disks_full(duration_s):
        deadline = time.time() + duration_s
        while time.time() < deadline:
            take_all_space()
            time.sleep(0.005)
        for path in cluster.mounts:
            (path / "filler").unlink()

    writer = threading.Thread(target=write_rows, daemon=True)
    writer.start()
    wait_for_writes()
    keep_disks_full(2)
    wait_for_writes()

    for node in stores:
        cluster.control_node("kill", node["name"]).check_returncode()
    take_all_space()
    for node in stores:
        command = [BINARY, "cluster", "start", node["name"], "--data-dir", cluster.data_dir]
        cluster.children.append(subprocess.Popen(command))
    keep_disks_full(3)
    for child in cluster.children:
        child.wait()
    wait_for_writes()
    is_done.set()
    writer.join()

    lost_count = sum(
        stub.Get(pb.GetRequest(key=key), timeout=30).row.value != value
        for key, value in rows.items()
    )
    actual = (cluster.list_stopped_nodes(), lost_count, cluster.run_command("verify").returncode)
    finish(actual != ([], 0, 0), "no exit, no lost row, and equal replicas", actual)
