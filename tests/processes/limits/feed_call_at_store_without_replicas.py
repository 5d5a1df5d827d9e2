"""A store without replicas keeps a new Feed call during a placement outage, and refuses one at once if it is cut off."""

import os
import signal
import time
import urllib.request

import grpc
from support import Cluster, Partition, finish, pb


def read_error(call):
    """Returns the error that ends `call` before its first response, if any."""
    try:
        next(call)
    except grpc.RpcError as error:
        return error.details()


def has_replicas(store):
    page = urllib.request.urlopen(f"http://{store['http_address']}/metrics").read().decode()
    lines = [line for line in page.splitlines() if line.startswith("torpor_replicas")]
    assert lines, "the store has no metric torpor_replicas"
    return any(float(line.split()[-1]) for line in lines)


with Cluster(regions=1, options=["--stores", "6"]) as cluster:
    stores = cluster.list_nodes("store")
    cluster.run_command("put", "key", "value").check_returncode()
    deadline = time.monotonic() + 30
    while len(indexes := [i for i, it in enumerate(stores) if not has_replicas(it)]) != 3:
        assert time.monotonic() < deadline, f"the stores without replicas are {indexes}"
        time.sleep(0.1)
    partition = Partition(cluster, [stores[indexes[0]]])
    stub, members = cluster.create_stub(indexes[0]), cluster.list_nodes("placement")
    for member in members:
        os.kill(member["pid"], signal.SIGSTOP)
    time.sleep(3)
    call = stub.Feed(pb.FeedRequest(), timeout=60)
    time.sleep(2)
    for member in members:
        os.kill(member["pid"], signal.SIGCONT)
    outage_error = read_error(call)
    call.cancel()
    with partition.cut_links():
        time.sleep(5)
        isolation_error = read_error(stub.Feed(pb.FeedRequest(), timeout=60))
    # A refusal that has waited for a check has another message.
    finish(
        outage_error or "no timestamp for 2 s" not in str(isolation_error),
        "no error in the outage, and a refusal without a check in the partition",
        f"{outage_error}, and {isolation_error}",
    )
