"""A resend that is refused before any handler gets `outcome_unknown`, and a first try the refusal itself."""

import os
import time

import grpc
from support import Cluster, create_stub, finish, get_error_code, pb, wait_until


def send_tries(address, metadata=()):
    """Returns the codes of attempts 1 and 2."""
    codes = []
    for attempt in (1, 2):
        identity = {"id": os.urandom(16), "first_try_ms": int(time.time() * 1000)}
        request = pb.PutRequest(key=b"payment", identity={**identity, "attempt": attempt})
        try:
            create_stub(address).Put(request, timeout=30, metadata=metadata, wait_for_ready=True)
            codes.append("ok")
        except grpc.RpcError as error:
            codes.append(get_error_code(error))
    return codes


with Cluster() as cluster:
    store, member = (cluster.list_nodes(role)[0] for role in ("store", "placement"))
    actual = {
        "member": send_tries(member["address"]),
        "other cluster": send_tries(store["address"], [("torpor-cluster-id", "1")]),
    }
    # Without any other node, the store waits for its witnesses.
    cluster.kill_nodes()
    assert wait_until(lambda: len(cluster.list_stopped_nodes()) == len(cluster.list_nodes()), 30)
    cluster.control_node("start", store["name"]).check_returncode()
    actual["starting store"] = send_tries(store["address"])
    expected = {
        "member": ["UNIMPLEMENTED", "outcome_unknown"],
        "other cluster": ["unavailable", "outcome_unknown"],
        "starting store": ["unavailable", "outcome_unknown"],
    }
    finish(actual != expected, expected, actual)
