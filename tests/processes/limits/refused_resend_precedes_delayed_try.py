"""A full disk refuses a resend while the first try waits at a paused store, which commits it."""

import os
import signal
import tempfile
import time
from pathlib import Path

import grpc
from support import Cluster, finish, get_error_code, pb

with Cluster(config='disk_capacity = "1GB"') as cluster:
    first_stub, second_stub = cluster.create_stub(0), cluster.create_stub(1)
    stores = {node["address"]: node for node in cluster.list_nodes("store")}
    paused_store, full_store = (stores[address] for address in cluster.endpoints[:2])
    time_ms = first_stub.GetTimestamp(pb.GetTimestampRequest()).time_ms
    identity = pb.TxnIdentity(id=os.urandom(16), first_try_ms=time_ms)
    request = pb.PutRequest(key=b"a", value=b"1", identity=identity)
    os.kill(paused_store["pid"], signal.SIGSTOP)
    first_try = first_stub.Put.future(request)
    with tempfile.NamedTemporaryFile(dir=Path(full_store["data_dir"])) as filler:
        time.sleep(2)
        second_stub.Put(pb.PutRequest(key=b"b"))
        filler.truncate(990_000_000)
        time.sleep(3)
        refusal = second_stub.Put.future(request).exception()
        new_identity = pb.TxnIdentity(id=os.urandom(16), first_try_ms=time_ms, attempt=1)
        new_request = pb.PutRequest(key=b"c", identity=new_identity)
        operations = [pb.Operation(id=0, put=request), pb.Operation(id=1, put=new_request)]
        responses = second_stub.Batch(iter([pb.BatchRequest(operations=operations)]))
        errors = {
            it.id: (it.error.code, it.error.cause) for batch in responses for it in batch.results
        }
        assert errors == {0: ("outcome_unknown", "disk_full"), 1: ("disk_full", "")}, errors
    time.sleep(3)
    os.kill(paused_store["pid"], signal.SIGCONT)
    is_committed = first_try.exception() is None
    code = get_error_code(refusal) if isinstance(refusal, grpc.RpcError) else "committed"
    assert ("torpor-cause", "disk_full") in refusal.trailing_metadata(), refusal
    finish(code == "disk_full" and is_committed, "no commit after disk_full", (code, is_committed))
