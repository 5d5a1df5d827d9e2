"""A revoked certificate stays refused by a store that restarts with an older `ca.crl`, or without one."""

import shutil
import time

import grpc
from harness import wait_until
from support import Cluster, finish, pb

with Cluster(options=["--tls"]) as cluster:
    tls_dir, store = cluster.data_dir / "tls", cluster.list_nodes("store")[0]
    authority_list, node_list = tls_dir / "ca/ca.crl", tls_dir / "node/ca.crl"

    def run_cert(*arguments):
        cluster.run_command("cert", *arguments, "--ca", tls_dir / "ca").check_returncode()

    def is_accepted(name):
        try:
            stub = cluster.create_stub(tls_dir=tls_dir / name)
            return bool(stub.Put(pb.PutRequest(key=b"key", value=b"value"), timeout=10))
        except grpc.RpcError:
            return False

    def list_accepted_after_restart():
        cluster.control_node("stop", store["name"]).check_returncode()
        cluster.control_node("start", store["name"]).check_returncode()
        assert wait_until(lambda: is_accepted("admin"), 60), "the store does not serve"
        return [name for name in ("first", "second") if is_accepted(name)]

    for name in ("first", "second"):
        run_cert("client", tls_dir / name, "--role", "read-write")
        assert wait_until(lambda name=name: is_accepted(name), 60), f"{name} cannot write"
    run_cert("revoke", tls_dir / "first")
    older_list = authority_list.read_bytes()
    run_cert("revoke", tls_dir / "second")
    shutil.copy(authority_list, node_list)
    assert wait_until(lambda: not is_accepted("second"), 30), "the list does not apply"
    time.sleep(3)
    node_list.write_bytes(older_list)
    accepted = [list_accepted_after_restart()]
    node_list.unlink()
    accepted.append(list_accepted_after_restart())
    finish(any(accepted), "no revoked certificate writes", accepted)
