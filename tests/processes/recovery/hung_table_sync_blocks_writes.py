"""A store whose engine flush hangs, while its log syncs, loses its leaderships."""

import os

from harness import Cluster, finish, format_key, wait_until
from support import StoreProcess, read_metric

TABLE_SYNC_DELAY_MS = 600_000

with Cluster(stores=3, regions=1, options=("--memory", "128MB", "--workers", "2")) as cluster:
    victim, key = cluster.list_nodes("store")[0], format_key(0, "key")

    def put_value(value_bytes):
        arguments = ("put", key, "--value-file", "-", "--timeout", "2s")
        value = os.urandom(value_bytes // 2).hex()
        return bool(cluster.run_command(*arguments, stdin=value, check=False))

    def write_and_check_stall():
        put_value(50_000)
        return read_metric(victim, "torpor_disk_stalled") == 1

    def transfer_leader():
        return cluster.run_command("transfer-leader", key, "--to", victim["id"], check=False)

    with StoreProcess(cluster, victim, TABLE_SYNC_DELAY_MS, ".sst") as store:
        store.start_process()
        assert store.wait_for_start() is None, "the store has exited"
        assert wait_until(transfer_leader, 60), "the store does not lead"
        store.flag_path.touch()
        is_stalled = wait_until(write_and_check_stall, 90)
        is_writable = wait_until(lambda: put_value(500_000), 20)
    finish(
        is_stalled and is_writable,
        f"expected a stalled store and a writable region, actual {is_stalled} and {is_writable}",
    )
