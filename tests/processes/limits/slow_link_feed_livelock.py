"""A consumer of old values on a link of 2 MB/s never passes a large transaction: the store closes it as stalled each time.

With --control, the call sets max_txn_bytes to 3 MiB, on the same link.
"""

import contextlib
import os
import socket
import threading
import time

import grpc
from support import IS_CONTROL, MIB, Cluster, build_delete, finish
from torpor.v1 import torpor_pb2 as pb
from torpor.v1 import torpor_pb2_grpc as pb_grpc

LINK_BYTES_PER_S, PROXY_PORT, DURATION_S = 2_000_000, 7900, 110


def copy_bytes(source, destination, bytes_per_s):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
            time.sleep(len(data) / bytes_per_s)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener, endpoint):
    host, port = endpoint.split(":")
    while True:
        client, store = listener.accept()[0], socket.create_connection((host, int(port)))
        threading.Thread(target=copy_bytes, args=(client, store, 1e12), daemon=True).start()
        threading.Thread(
            target=copy_bytes, args=(store, client, LINK_BYTES_PER_S), daemon=True
        ).start()


with Cluster(memory="512MB") as cluster:
    listener = socket.create_server(("127.0.0.1", PROXY_PORT))
    threading.Thread(target=serve_proxy, args=(listener, cluster.endpoints[0]), daemon=True).start()
    writer = cluster.create_stub()
    keys = [b"document/%03d" % index for index in range(70)]
    for key in keys:
        writer.Put(pb.PutRequest(key=key, value=os.urandom(MIB)), timeout=10)
    commit_ts = writer.Commit(
        pb.CommitRequest(mutations=[build_delete(key) for key in keys]), timeout=10
    ).commit_ts
    request = pb.FeedRequest(
        old_values=True,
        from_ts=commit_ts - 1,
        until_ts=commit_ts,
        max_txn_bytes=3 * MIB if IS_CONTROL else 0,
    )
    start_time, errors, change_count = time.time(), [], 0
    while change_count < len(keys) and time.time() < start_time + DURATION_S:
        channel = grpc.insecure_channel(
            f"127.0.0.1:{PROXY_PORT}", [("grpc.max_receive_message_length", 64 * MIB)]
        )
        try:
            responses = pb_grpc.TorporStub(channel).Feed(
                request, timeout=start_time + DURATION_S - time.time()
            )
            change_count = sum(
                len(event.txn.changes) for response in responses for event in response.events
            )
        except grpc.RpcError as error:
            errors.append(f"{error.code().name} at {time.time() - start_time:.0f} s")
        channel.close()
    print(*cluster.list_log_lines("closing a gRPC connection")[:1])
    finish(
        change_count < len(keys),
        "all 70 changes in about 37 s",
        f"{change_count} changes after {time.time() - start_time:.0f} s; errors {errors}",
    )
