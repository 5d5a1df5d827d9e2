"""One store's flush finds no space, and its reserve is gone. Large deletes must commit without it."""

import contextlib
import os

import grpc
from harness import wait_until
from support import Cluster, build_delete, finish, pb

with Cluster() as cluster:
    cluster.move_to_small_disk(cluster.list_nodes("store")[1], "engine", "200M")
    stub = cluster.create_stub()
    stub.Put(pb.PutRequest(key=b"a", value=os.urandom(1_000_000)), timeout=30, wait_for_ready=True)

    def delete_rows():
        (cluster.mounts[0] / "TORPOR-RESERVE").unlink(missing_ok=True)
        cluster.fill_disks()
        mutations = [build_delete(os.urandom(100)) for _ in range(5000)]
        with contextlib.suppress(grpc.RpcError):
            return stub.Commit(pb.CommitRequest(mutations=mutations), timeout=2).committed

    assert wait_until(lambda: not delete_rows(), 60), "the store has not run out of space"
    is_committed = all(wait_until(delete_rows, 60) for _ in range(10))
    actual = (cluster.list_stopped_nodes(), is_committed)
    finish(actual != ([], True), "no exit, and the deletes commit", actual)
