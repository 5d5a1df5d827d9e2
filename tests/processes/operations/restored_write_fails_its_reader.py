"""A transaction that has read a write which `recover --restored` loses gets `conflict`.

So it does at a leader whose store joins after the recovery, also if that store then lacks its file of the gaps, as
after a join under release 0.3.0. `--control` reads after the recovery.
"""

import time

import grpc
from grpc_caller import create_stub
from support import IS_CONTROL, Cluster, report_result, wait_until
from torpor.v1.torpor_pb2 import CommitRequest, MultiGetRequest


def read_key(cluster):
    request = MultiGetRequest(keys=[b"key"])
    return create_stub(cluster["a1"].address).MultiGet(request, timeout=30).read_ts


def commit_copy(cluster, read_ts):
    request = CommitRequest(
        mutations=[{"put": {"key": b"copy", "value": b"derived"}}],
        read_set={"read_ts": read_ts, "keys": [b"key"]},
    )
    try:
        response = create_stub(cluster["a1"].address).Commit(request, timeout=30)
    except grpc.RpcError as error:
        return error.code().name
    return "committed" if response.committed else "refused"


with Cluster() as cluster:
    cluster.run_command("settings", "--balancing", "off", check=True)
    cluster.run_command("put", "key", "old", check=True)
    for name in ("a1", "b1", "c1"):
        cluster[name].copy_data()
    cluster.run_command("put", "key", "lost", check=True)
    read_ts = read_key(cluster)
    # A store's start certifies its stamp, so the members then know that its copy is old.
    for name in ("a1", "b1", "c1"):
        cluster[name].stop_process()
        cluster[name].start_process().wait_until_ready()
    for name in ("a1", "b1", "c1"):
        cluster[name].stop_process()
    for name in ("a1", "b1", "c1"):
        cluster[name].restore_data()
        cluster[name].start_process()
    time.sleep(3)
    cluster.run_logged_command("recover", "--restored", "--yes", "--timeout", "30s", check=True)
    wait_until(lambda: cluster.get_value("key") == "old", 30, "the restored value")
    if IS_CONTROL:
        read_ts = read_key(cluster)
    outcomes = [commit_copy(cluster, read_ts)]

    store = cluster.add_node("a2", "store", "a").start_process()
    store.wait_until_ready()
    cluster.refresh_node_ids()
    for command in ("move", "transfer-leader"):
        arguments = (command, "key", "--to", store.id)
        wait_until(lambda it=arguments: cluster.run_command(*it).returncode == 0, 60, command)
    outcomes += [commit_copy(cluster, read_ts), commit_copy(cluster, read_key(cluster))]
    expected = 2 * ["committed" if IS_CONTROL else "ABORTED"] + ["committed"]

    # Without the members, the download fails, and the store assumes a gap up to its start.
    for stopped_members in ([], ["pa", "pb", "pc"]):
        store.stop_process()
        (store.data_directory / "losses").unlink(missing_ok=True)
        for name in stopped_members:
            cluster[name].stop_process()
        store.start_process()
        if stopped_members:
            time.sleep(3)
        for name in stopped_members:
            cluster[name].start_process()
        store.wait_until_ready()
        arguments = ("transfer-leader", "key", "--to", store.id)
        wait_until(lambda it=arguments: cluster.run_command(*it).returncode == 0, 60, "a transfer")
        outcomes += [commit_copy(cluster, read_ts), commit_copy(cluster, read_key(cluster))]
        expected += ["committed" if IS_CONTROL and not stopped_members else "ABORTED", "committed"]
    report_result(outcomes != expected, expected, outcomes)
