"""After SIGKILL during a move, the learner's store keeps the pulled data for ever, also once its keys are deleted.

--control pauses the store with SIGSTOP instead, which cancels the move in the same way.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time

from harness import BINARY, Cluster, finish, format_key, wait_until
from support import Client, read_metric

IS_CONTROL = "--control" in sys.argv
VALUE_COUNT, VALUE_BYTES, MAX_ENGINE_BYTES = 300, 100_000, 1_000_000


def count_engine_bytes(node):
    while True:
        # A compaction can remove a file between the listing and its stat.
        with contextlib.suppress(FileNotFoundError):
            return sum(
                entry.stat().st_size
                for entry in os.scandir(f"{node['data_dir']}/engine")
                if entry.name.endswith(".sst")
            )


with tempfile.NamedTemporaryFile("w", suffix=".toml") as configuration:
    print('[tuning]\nrebalance_bytes_per_second = "5MB"', file=configuration, flush=True)
    with Cluster(
        stores=4,
        regions=1,
        options=("--memory", "128MB", "--workers", "2", "--config", configuration.name),
    ) as cluster:
        cluster.run_command("settings", "--balancing", "off", "--history-retention", "2s")
        nodes, keys = (
            cluster.list_nodes("store"),
            [format_key(0, f"k{number}") for number in range(VALUE_COUNT)],
        )
        (learner,) = [node for node in nodes if read_metric(node, "torpor_replicas ") == 0]
        voter = next(node for node in nodes if node != learner)
        client = Client(voter)
        for offset in range(0, VALUE_COUNT, 10):
            client.commit_changes(
                {key: os.urandom(VALUE_BYTES) for key in keys[offset : offset + 10]}
            )
        move = subprocess.Popen(
            [BINARY, "move", keys[0], "--to", str(learner["id"])],
            env=cluster.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        is_pulling = wait_until(lambda: count_engine_bytes(learner) > 10_000_000, 30)
        move.kill()
        move.wait()
        assert is_pulling, "the learner has pulled less than 10 MB"
        os.kill(learner["pid"], signal.SIGSTOP if IS_CONTROL else signal.SIGKILL)
        time.sleep(10)  # The move is canceled after 4.5 s of silence.
        if IS_CONTROL:
            os.kill(learner["pid"], signal.SIGCONT)
        else:
            cluster.start_node(learner)
        client.commit_changes(dict.fromkeys(keys))
        wait_until(lambda: count_engine_bytes(learner) < MAX_ENGINE_BYTES, 60)
        engine_bytes = count_engine_bytes(learner)
        print(
            f"replicas of the learner's store: {read_metric(learner, 'torpor_replicas '):.0f}; bytes at a voter: {count_engine_bytes(voter)}"
        )
        finish(
            engine_bytes < MAX_ENGINE_BYTES,
            f"expected under {MAX_ENGINE_BYTES} engine bytes 60 s after every key was deleted, actual {engine_bytes}",
        )
