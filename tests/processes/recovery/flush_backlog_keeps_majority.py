"""After the leader's store fails, another whose flush hangs with a backlog still completes the majority."""

import os

from harness import Cluster, finish, format_key, wait_until
from support import StoreProcess, read_metric

with Cluster(stores=3, regions=1, options=("--memory", "128MB", "--workers", "2")) as cluster:
    (victim, other, _), key = cluster.list_nodes("store"), format_key(0, "key")

    def put_value(value_bytes, timeout):
        arguments = ("put", key, "--value-file", "-", "--timeout", timeout)
        value = os.urandom(value_bytes // 2).hex()
        return bool(cluster.run_command(*arguments, stdin=value, check=False))

    def write_and_check_stall():
        put_value(50_000, "2s")
        return read_metric(victim, "torpor_disk_stalled") == 1

    with StoreProcess(cluster, victim, 600_000, ".sst") as store:
        store.start_process()
        assert store.wait_for_start() is None, "the store has exited"
        arguments = ("transfer-leader", key, "--to", other["id"])
        assert wait_until(lambda: cluster.run_command(*arguments, check=False), 60)
        store.flag_path.touch()
        assert wait_until(write_and_check_stall, 90), "the store has not stalled"
        cluster.control_node("kill", other)
        is_writable = all(put_value(10, "10s") for _ in range(20))
        is_readable = bool(cluster.run_command("get", key, check=False))
    finish(
        is_writable and is_readable,
        f"expected a writable and readable region, actual {is_writable} and {is_readable}",
    )
