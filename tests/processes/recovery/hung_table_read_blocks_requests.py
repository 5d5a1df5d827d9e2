"""Gets and scans succeed, also through a store whose reads of table files hang, and it stops leading."""

import contextlib

from harness import Cluster, finish, format_key, wait_until
from support import Client, StoreProcess, grpc, read_metric

with Cluster(stores=3, regions=1, options=("--memory", "128MB", "--workers", "2")) as cluster:
    victim = cluster.list_nodes("store")[0]
    client, keys = Client(victim), [format_key(0, f"{index:03}") for index in range(600)]
    for key in keys:
        client.commit_changes({key: bytes(50_000)})
    cluster.control_node("stop", victim)
    cluster.start_node(victim)

    def transfer_leader():
        return cluster.run_command("transfer-leader", keys[0], "--to", victim["id"], check=False)

    def get_value(key, timeout_s, store_id=0):
        with contextlib.suppress(grpc.RpcError):
            return client.get_value(key, store_id, timeout_s)

    def read_and_check_stall():
        get_value(keys[305], 1, int(victim["id"]))
        return read_metric(victim, "torpor_disk_stalled") == 1

    with StoreProcess(cluster, victim, 600_000, ".sst", "pread") as store:
        store.start_process()
        assert store.wait_for_start() is None, "the store has exited"
        assert wait_until(transfer_leader, 60), "the store does not lead"
        store.flag_path.touch()
        assert wait_until(read_and_check_stall, 40), "the store has not noticed its hung read"
        # A get that hangs is resent only after 5 s.
        is_readable = all(get_value(key, 4) for key in keys[::10])
        is_readable &= bool(cluster.run_command("scan", "--limit", "100", check=False))
        is_deposed = wait_until(
            lambda: cluster.run_command("region", keys[0])[0]["leader"] != victim["id"], 20
        )
    finish(
        is_readable and is_deposed,
        f"expected readable rows and another leader, actual {is_readable} and {is_deposed}",
    )
