"""Another program takes the last byte of disks with small rows. After a restart, deletes must free them."""

import contextlib
import os
import time

import grpc
from harness import wait_until
from support import Cluster, build_delete, build_put, finish, pb

BATCH_COUNT, TIMEOUT_S = 150, 240

with Cluster(memory="2GiB", store_disk_size="120M") as cluster:
    stub, deadline = cluster.create_stub(), time.time() + TIMEOUT_S
    cluster.run_command("settings", "--history-retention", "2s").check_returncode()

    def commit_mutations(mutations):
        request = pb.CommitRequest(mutations=mutations)
        while time.time() < deadline and not cluster.list_stopped_nodes():
            with contextlib.suppress(grpc.RpcError):
                return bool(stub.Commit(request, timeout=10, wait_for_ready=True))
            time.sleep(0.1)
        return False

    batches = [[os.urandom(41) for _ in range(2000)] for _ in range(BATCH_COUNT)]
    for keys in batches:
        assert commit_mutations(build_put(key, os.urandom(10)) for key in keys)
    cluster.kill_nodes()
    assert wait_until(lambda: len(cluster.list_stopped_nodes()) == len(cluster.list_nodes()), 30)
    cluster.fill_disks()
    cluster.run_command("cluster", "up", "--detach", "--data-dir", cluster.data_dir)

    while batches and commit_mutations(map(build_delete, batches[-1])):
        batches.pop()
    put_count = sum(
        commit_mutations([build_put(b"%d" % index, os.urandom(500_000))]) for index in range(20)
    )
    actual = (cluster.list_stopped_nodes(), len(batches), put_count)
    print(*cluster.list_log_lines("disk", "space")[-10:], sep="\n")
    finish(actual != ([], 0, 20), "no exit, no batch left, and 20 large puts", actual)
