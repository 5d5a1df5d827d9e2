"""A store stays within --memory 256MB while transactions of 41 KB overwrite 3,000 keys of 4,096 bytes."""

import random
import time

import grpc
from support import IS_CONTROL, MIB, Cluster, build_put, finish, get_error_code, pb

MAX_STORE_MIB = 256_000_000 // MIB
TXN_COUNT, KEY_BYTES = 1500, 4096


def build_mutation():
    """The engine escapes zeros, which doubles the key. The control has the same bytes in the value."""
    key, padding = b"%09d" % random.randrange(3000), bytes(KEY_BYTES - 9)
    return build_put(key, padding) if IS_CONTROL else build_put(key + padding, b"v")


with Cluster() as cluster:
    stub = cluster.create_stub()
    for _ in range(TXN_COUNT):
        request = pb.CommitRequest(mutations=[build_mutation() for _ in range(10)])
        try:
            stub.Commit(request, timeout=30)
        except grpc.RpcError as error:
            assert get_error_code(error) == "overloaded", error
        if max(cluster.list_store_memory_mib()) > MAX_STORE_MIB:
            break
    else:
        time.sleep(8)
    peaks_mib = cluster.list_store_memory_mib()
    finish(max(peaks_mib) > MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
